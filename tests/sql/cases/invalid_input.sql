-- Input that PostgreSQL refuses, beside similar input that it accepts.
CREATE TABLE charges (id int PRIMARY KEY, net int, code text, posted_on date, memo text);
INSERT INTO charges VALUES (1, 5, 'a');

-- let date: 2026-05-Mar ; 05-2026-Mar ; 05 2026 Mar ; 2026/05/Mar ; 26-05-Mar ; 2026.05.Mar ; 2026-05 Mar ; 31 05 Mar ; 2026 05 Mar ; 2026-Mar-05 ; 05-Mar-2026 ; Mar 05 2026
-- let type: date ; timestamp ; timestamptz
SELECT ${type} '${date}';
SELECT '{${date}}'::date[];
UPDATE charges SET posted_on = '${date}' RETURNING posted_on;
-- parameters: ["2026-05-Mar"]
SELECT $1::date;
-- input: 2,2026-05-Mar
COPY charges (id, posted_on) FROM STDIN (FORMAT csv);
-- let interval: P.Y2D ; P-.Y ; PT.S ; P+1Y ; P.5Y ; P1.Y ; P-.5Y
SELECT interval '${interval}';

-- let left: code COLLATE "C" ; code COLLATE "POSIX" ; code
SELECT ${left} < ${left}, coalesce(${left}, 'a' COLLATE "C") FROM charges;
SELECT (code COLLATE "C") COLLATE "POSIX" < memo, length(code COLLATE "C") + length(code COLLATE "POSIX") FROM charges;
SELECT code COLLATE "C" FROM charges UNION SELECT memo COLLATE "POSIX" FROM charges;
CREATE DOMAIN sorted_number AS int COLLATE "POSIX";
CREATE INDEX ON charges (net COLLATE "C");
CREATE INDEX ON charges ((ROW(id, net)));
CREATE UNIQUE INDEX charges_code ON charges (code COLLATE "POSIX");
ALTER TABLE charges ADD UNIQUE USING INDEX charges_code;

CREATE FUNCTION ignore_event() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RETURN NULL; END $$;
CREATE TRIGGER log_updates AFTER UPDATE OF net ON charges REFERENCING OLD TABLE AS deleted EXECUTE FUNCTION ignore_event();
CREATE TRIGGER log_twice AFTER UPDATE OF net, code, net ON charges EXECUTE FUNCTION ignore_event();

-- let result: 'none' ; '1' ; NULL ; NULL::int ; 1.5 ; code FROM charges
CREATE OR REPLACE FUNCTION get_total() RETURNS int LANGUAGE sql AS $$ SELECT ${result} $$;
-- let target: charge ; charge.net ; copy ; any_row ; total
CREATE OR REPLACE FUNCTION count_rows(charge charges) RETURNS void LANGUAGE plpgsql AS $$ DECLARE copy charges%ROWTYPE; any_row record; total int; BEGIN GET DIAGNOSTICS ${target} = ROW_COUNT; END $$;
CREATE TYPE label AS (id int, caption varchar);
-- let row: (1, 'fee') ; (1, 'fee'::varchar) ; (1::bigint, 'fee'::varchar) ; (1, 'fee')::label ; NULL ; ROW(1)
CREATE OR REPLACE FUNCTION get_label() RETURNS label LANGUAGE plpgsql AS $$ BEGIN RETURN ${row}; END $$; SELECT * FROM get_label();
CREATE OR REPLACE FUNCTION list_labels() RETURNS SETOF label LANGUAGE plpgsql AS $$ BEGIN RETURN NEXT ${row}; END $$; SELECT * FROM list_labels();

CREATE VIEW tied_rows AS SELECT id FROM charges ORDER BY id FETCH FIRST NULL ROWS WITH TIES;
SELECT id FROM charges ORDER BY id FETCH FIRST NULL ROWS ONLY;
SELECT (SELECT percentile_disc(fraction) WITHIN GROUP (ORDER BY net) FROM (VALUES (0.5)) v(fraction) GROUP BY fraction) FROM charges;
SELECT (SELECT percentile_disc(0.5) WITHIN GROUP (ORDER BY net) FROM (VALUES (0.5)) v(fraction)) FROM charges;
CREATE TYPE currency AS ENUM ('eur');
CREATE SEQUENCE currency;

ALTER TABLE charges DROP COLUMN memo;
ALTER TABLE charges RENAME "........pg.dropped.5........" TO memo;
-- let maintenance: ANALYZE charges (missing) ; ANALYZE charges (memo) ; ANALYZE charges (net, net) ; ANALYZE charges (net, code) ; ANALYZE (FULL) charges
-- let maintenance: VACUUM charges (net) ; VACUUM ANALYZE charges (net) ; VACUUM (missing) charges ; VACUUM (FREEZE, INDEX_CLEANUP auto, PARALLEL 0) charges
${maintenance};
SELECT 1; VACUUM charges;
SELECT 1; DROP INDEX CONCURRENTLY charges_code;
BEGIN;
DROP INDEX CONCURRENTLY charges_code;
ROLLBACK;
DROP INDEX CONCURRENTLY charges_code;
CREATE MATERIALIZED VIEW totals AS SELECT 1 AS total;
REFRESH MATERIALIZED VIEW CONCURRENTLY totals WITH NO DATA;
SELECT * FROM totals;

CREATE SEQUENCE "a-b";
CREATE SEQUENCE "1 st";
-- let name: a-b ;  A-B  ; "a-b" ; "1 st" ; 1 st ; a-b. ; "a-b ; "a"-b ; a.b.c.d ; a-b--c ; charges/**/
SELECT '${name}'::regclass::text;
SELECT nextval('a-b');

CREATE TYPE adjustment AS (id int, amount int);
-- let adjustments: ARRAY[(1, 5), (2, NULL)] ; NULL
SELECT a.amount, a.id FROM unnest(${adjustments}::adjustment[]) AS a;
SELECT * FROM unnest(ARRAY[7, 8], ARRAY[(1, 5)]::adjustment[]) WITH ORDINALITY;
CREATE FUNCTION get_bucket(width int) RETURNS int LANGUAGE plpgsql AS $$ BEGIN RETURN (SELECT net / $1 + net / get_bucket.width FROM charges GROUP BY net / width); END $$;
SELECT get_bucket(2);
-- expect: 0A000
CREATE FUNCTION get_length(items anyarray) RETURNS int LANGUAGE sql AS 'SELECT cardinality(items)';
-- expect: 0A000
CREATE FUNCTION pg_temp.get_two() RETURNS int LANGUAGE sql AS 'SELECT 2';
-- expect: 0A000
CREATE VIEW pg_temp.scratch AS SELECT 1;
CREATE VIEW one_row AS SELECT 1 AS id;
-- expect: 0A000
ALTER VIEW one_row ALTER id SET DEFAULT 1;
