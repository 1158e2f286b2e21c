-- What pg_dump and frameworks send, with other values than theirs.
CREATE TABLE terms (id int PRIMARY KEY, term interval);
INSERT INTO terms VALUES (1, '0'), (2, '1 year 2 mons 3 days 04:05:06.789'), (3, '-13 mons 3 days -00:00:00.5'), (4, '100 hours'), (5, '-1 day 00:01:10'), (6, '-2562047788:00:54.775807');
SELECT term, term::text FROM terms;
SET intervalstyle = ISO_8601;
SHOW intervalstyle;
SELECT term, term::text FROM terms;
SELECT 'a' || term, term || 'a'::text, ARRAY[term], ARRAY[term]::text[], ROW(term)::text, to_jsonb(term), concat(term), format('%s', term), quote_literal(term) FROM terms;
SELECT id, '1 day'::interval::varchar FROM terms WHERE term::text = 'PT100H';
SELECT jsonb_agg(term), jsonb_object_agg(id, term) FROM terms WHERE id IN (4, 7, 8, 9);
SELECT id FROM terms WHERE id < 6 AND term::text::interval = term;
RESET intervalstyle;
-- expect: 0A000
SET intervalstyle = sql_standard;

SET TIME ZONE INTERVAL '+05:30' HOUR TO MINUTE;
SELECT current_setting('timezone'), '2020-01-01 00:00Z'::timestamptz::text;
SET TIME ZONE INTERVAL '-3 hours';
SELECT current_setting('timezone'), '2020-01-01 00:00Z'::timestamptz::text;
SET TIME ZONE INTERVAL '1 day';
RESET timezone;

SELECT tableoid::regclass, relname[0], relname[4], relname[5], relname[64], relname[-1] FROM pg_class WHERE oid = 'terms'::regclass;
SELECT c.tableoid, s.tableoid, s.* FROM pg_class c LEFT JOIN pg_sequence s ON s.seqrelid = c.oid WHERE c.oid = 'terms'::regclass;
SELECT format('%I.%I."terms"', current_database(), current_schema())::regclass, to_regclass(current_database() || '.pg_catalog.terms');
SELECT 'array_in(cstring,oid,integer)'::regprocedure, 750::regproc, 0::regproc;
SELECT * FROM pg_options_to_table('{a=1,b,c=d=e}');
SELECT kind, replace(acldefault(kind, 10)::text, pg_get_userbyid(10), 'owner') FROM unnest('{c,d,f,F,S,l,T,L,n,p,r,s,t}'::"char"[]) kind;
SELECT pg_collation_is_visible(100), pg_collation_is_visible(1);

DO 'BEGIN CREATE TYPE state AS ENUM (''a''); EXCEPTION WHEN duplicate_object THEN null; END';
DO $$ begin CREATE TYPE state AS ENUM ('b'); exception when duplicate_object then null; end; $$ LANGUAGE plpgsql;
SELECT enum_range(NULL::state)::text;
-- let action: ADD CONSTRAINT positive CHECK (id > 0) ; ADD memo text, ADD CONSTRAINT positive CHECK (id > 9) ; ADD CHECK (id > 9) ; ADD term int
DO $$ BEGIN ALTER TABLE terms ${action}; EXCEPTION WHEN duplicate_object THEN null; END $$;
INSERT INTO terms VALUES (0);
INSERT INTO terms VALUES (7) RETURNING *;
DO $$ BEGIN NULL; END $$;
ALTER SCHEMA missing_schema OWNER TO CURRENT_USER;
ALTER SCHEMA public OWNER TO missing_role;

-- The constants of a stored expression are printed with the session's settings.
CREATE TABLE timed_holds (id int, term interval DEFAULT 'P7D' CHECK (term < '1 year'), ends_at timestamptz DEFAULT '2024-01-01 00:00+00');
CREATE INDEX timed_holds_term ON timed_holds (id) WHERE term > '90 minutes';
SET IntervalStyle = iso_8601;
SET TimeZone = 'Asia/Tokyo';
SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef WHERE adrelid = 'timed_holds'::regclass;
SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE conrelid = 'timed_holds'::regclass;
SELECT pg_get_indexdef('timed_holds_term'::regclass, 0, true);
RESET IntervalStyle;
SET TimeZone = 'UTC';

-- A column keeps its declared collation.
CREATE TABLE collated (id int, a varchar(34) COLLATE "C", b text COLLATE "POSIX", c text[] COLLATE ucs_basic, d text COLLATE "default", e name);
CREATE TABLE collated_copy (LIKE collated);
ALTER TABLE collated_copy ALTER a TYPE text, ALTER d TYPE text COLLATE "C", ADD f char(2) COLLATE pg_catalog."C";
ALTER TABLE collated_copy ADD g int COLLATE "C";
SELECT table_name::text, column_name::text, collation_name::text FROM information_schema.columns
  WHERE table_name LIKE 'collated%' AND table_schema = current_schema;
