CREATE TABLE a (id int PRIMARY KEY, x int, name varchar(10), "Mixed Case" numeric(5,2));
CREATE TABLE b (id bigint PRIMARY KEY, x int, note text, document json);
INSERT INTO a VALUES (1, 10, 'one', 1.5), (2, 20, 'two', NULL), (3, NULL, NULL, 3);
INSERT INTO b VALUES (1, 10, 'p', '{}'), (3, 30, 'q', '[]'), (4, NULL, NULL, NULL);

-- Columns and ranges.
SELECT * FROM a;
SELECT a.*, b.note FROM a, b WHERE a.id = b.id;
SELECT FROM a;
SELECT *;
SELECT missing FROM a;
SELECT a.missing FROM a;
SELECT c.id FROM a;
SELECT a.id FROM a AS renamed;
SELECT id FROM a, b;
SELECT 1 FROM a, a;
SELECT 1 FROM a JOIN b a ON true;
SELECT * FROM missing;
SELECT * FROM missing_schema.a;
SELECT * FROM a_pkey;
SELECT * FROM a t(p, q);
SELECT * FROM a t(p, q, r, s, u);
SELECT t.id FROM (SELECT id, x AS id FROM a) t;
SELECT * FROM (SELECT id, id, x AS id FROM a) t;
SELECT "Mixed Case", NAME FROM A;
SELECT a::text FROM a;
SELECT (a).name, (ROW(1, 'x'::text)).f2 FROM a;
SELECT to_json(t), row_to_json(t.*) FROM (SELECT id, name FROM a) t;
SELECT a.id, to_json(t) FROM a LEFT JOIN (SELECT id, note FROM b) t USING (id);
SELECT count(a.*) FROM a;
SELECT p.id, q.id, p = q, p < q, p IS DISTINCT FROM q, ROW(p.*) = ROW(q.*) FROM a p, a q;
SELECT (id).x FROM a;

-- Joins.
-- let kind: INNER ; LEFT ; RIGHT ; FULL
SELECT id, a.id, b.id, a.x FROM a ${kind} JOIN b USING (id);
SELECT id, x, name, note FROM a NATURAL ${kind} JOIN b;
SELECT j.id, j.note FROM (a ${kind} JOIN b USING (id)) j;
SELECT id, count(*) FROM a ${kind} JOIN b USING (id) ${kind} JOIN a c USING (id) GROUP BY id;
SELECT a.id, t.* FROM a ${kind} JOIN LATERAL (SELECT a.x, a.x + 1 AS y WHERE a.id < 3) t ON true;
SELECT a.id FROM (a JOIN b USING (id)) j;
SELECT x FROM a JOIN b USING (id);
SELECT 1 FROM a JOIN b USING (note);
SELECT 1 FROM a JOIN b USING (id, id);
SELECT 1 FROM a JOIN (SELECT 'x'::text AS id) t USING (id);
SELECT 1 FROM a JOIN b ON a.id;
SELECT 1 FROM a JOIN b ON count(*) > 0;
SELECT 1 FROM a, b JOIN a c ON a.id = c.id;
SELECT 1 FROM a, (SELECT a.id) t;
SELECT 1 FROM a, LATERAL (SELECT max(a.id)) t;
SELECT a.id, t.n FROM a, b JOIN LATERAL (SELECT a.id + b.id AS n) t ON t.n > 4;

-- Functions in FROM.
SELECT * FROM generate_series(1, 2);
SELECT n, n.n FROM generate_series(1, 2) n;
SELECT * FROM generate_series(1, 2) WITH ORDINALITY t(v);
SELECT * FROM unnest(ARRAY[1, 2], ARRAY['a']) WITH ORDINALITY;
SELECT * FROM ROWS FROM (generate_series(1, 3), unnest(ARRAY['a'])) t(p, q);
SELECT e, e.value FROM jsonb_array_elements('[1, 2]') e;
SELECT * FROM jsonb_each('{"k": 1}');
SELECT a.id, n FROM a, generate_series(1, a.id) n;
SELECT * FROM upper('x'), coalesce(NULL, 2) c, abs(-1) WITH ORDINALITY;
SELECT * FROM generate_series(1, generate_series(1, 2));
SELECT * FROM count(*);

-- Names of result columns.
SELECT 1, 'a', NULL, true, 1 + 1, -id, id::text, 1::bigint, '1'::int::text, abs(x), (SELECT note FROM b WHERE id = 1),
  (SELECT 1), EXISTS (SELECT), ARRAY[1], ARRAY(SELECT 1), (ARRAY[id])[1], ROW(1), CASE WHEN true THEN 1 END,
  CASE WHEN true THEN 1 ELSE id END, coalesce(x, 1), nullif(x, 1), greatest(1, 2), least(1, 2), id IN (1),
  name COLLATE "C", x IS NULL, date '2020-01-01', interval '1' day, trim(name), substring(name FROM 2),
  position('o' IN name), extract(year FROM date '2020-01-01'), '{1}'::int[] FROM a;
SELECT current_date, current_timestamp, localtimestamp(2), current_schema WHERE false;
SELECT id COLLATE "C" FROM a;
SELECT text(1), date('2020-01-02'::timestamp), int8('5'), pg_catalog.abs(-1), 1 OPERATOR(pg_catalog.+) 1;
SELECT missing_schema.abs(1);
SELECT make_interval(days => 2, mins => 3), make_interval(1, 2), make_interval();
SELECT DEFAULT;
SELECT 1::missing_type;
SELECT 1 FROM a WHERE x;
SELECT $1;

-- Subqueries.
SELECT id, (SELECT note FROM b WHERE b.id = a.id), (SELECT x), (SELECT (SELECT a.id + b.id) FROM b WHERE id = 4) FROM a;
SELECT (SELECT id, x FROM b);
SELECT (SELECT id FROM b);
SELECT id FROM a WHERE id IN (SELECT id, x FROM b);
SELECT id FROM a WHERE (id, x) IN (SELECT id FROM b);
SELECT id, (id, x) IN (SELECT id, x FROM b), (id, x) NOT IN (SELECT id, x FROM b) FROM a;
SELECT id, (id, x) = (SELECT id, x FROM b WHERE id = 1), (id, x) < (SELECT 2, 25) FROM a;
-- let comparison: = ; <> ; < ; >=
-- let quantifier: ANY ; ALL
SELECT id, x ${comparison} ${quantifier} (SELECT x FROM b WHERE b.id <= a.id + 1) FROM a;
SELECT id, name LIKE ${quantifier} (SELECT '%o%' UNION ALL SELECT 't%') FROM a;
SELECT 1 + ANY (SELECT 1);
SELECT ARRAY(SELECT id FROM b ORDER BY id DESC);
SELECT id, ((x + 1) * 2 + 3) * 4 BETWEEN 100 AND 101, x NOT BETWEEN SYMMETRIC 25 AND 15 FROM a;
SELECT document IS DISTINCT FROM NULL FROM b;

-- Parameters.
-- parameters: [1, "one", 5, 0]
SELECT id FROM a WHERE id = $1 AND name = $2 LIMIT $3 OFFSET $4;
-- parameters: ["x", 2]
SELECT $1, $2 + 1, $2;
-- parameters: [2]
SELECT id FROM a WHERE $1 BETWEEN id AND id + 1;
-- parameters: [1, 2]
SELECT $2::int;
-- parameters: [7]
SELECT $1 UNION ALL SELECT id FROM b;
-- parameters: ["{1,3}", 1]
SELECT id FROM b WHERE id = ANY ($1) AND $2 IN (SELECT id FROM a);
-- parameters: [9, "1.234", "nine"]
INSERT INTO a (id, "Mixed Case", name) SELECT $1, $2, $3 RETURNING *;
-- parameters: [10, 11]
INSERT INTO a (id) VALUES ($1), ($2) RETURNING id;
-- parameters: [1, true]
UPDATE a SET x = x + $1 WHERE $2 RETURNING x;

-- Row types and hypothetical-set aggregates.
-- expect: 0A000
SELECT NULL::a;
-- expect: 0A000
SELECT NULL::pg_catalog.pg_class[];
-- expect: 0A000
CREATE TABLE with_row_type (value a);
-- expect: 0A000
ALTER TABLE b ALTER note TYPE a;
SELECT NULL::a_pkey;
SELECT NULL::missing;
-- let ranking: rank ; dense_rank ; percent_rank ; cume_dist
-- expect: 0A000
SELECT ${ranking}(1) WITHIN GROUP (ORDER BY id) FROM a;

create table row_type_source (a int);
-- expect: 0A000
prepare by_row (row_type_source) as select 1;
prepare by_row (no_such_type) as select 1;
