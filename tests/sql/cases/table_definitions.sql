-- let definition: (a int, a int) ; (a missing_type) ; (a int PRIMARY KEY, b int PRIMARY KEY) ; (a int, PRIMARY KEY (b)) ; (a int, UNIQUE (a, a))
-- let definition: (a json PRIMARY KEY) ; (a int NULL NOT NULL) ; (a int DEFAULT 1 DEFAULT 2) ; (a serial DEFAULT 1) ; (a int DEFAULT 'x') ; (a int DEFAULT true)
-- let definition: (a int, b int DEFAULT a) ; (a int DEFAULT (SELECT 1)) ; (a int DEFAULT count(*)) ; (a int CHECK (a)) ; (a int CHECK (b > 0))
-- let definition: (a int CHECK (a IN (SELECT 1))) ; (a int CONSTRAINT c CHECK (true) CONSTRAINT c CHECK (true)) ; (a text GENERATED ALWAYS AS IDENTITY)
-- let definition: (a float8 GENERATED ALWAYS AS (random()) STORED) ; (a int GENERATED ALWAYS AS (a) STORED) ; (a record) ; (a int REFERENCES missing)
-- let definition: (a int REFERENCES invalid) ; (a int, b int REFERENCES invalid (a)) ; (a int PRIMARY KEY, b text REFERENCES invalid)
-- let definition: (a int PRIMARY KEY, b int, FOREIGN KEY (a, b) REFERENCES invalid) ; (a int PRIMARY KEY, FOREIGN KEY (b) REFERENCES invalid)
CREATE TABLE invalid ${definition};
CREATE TABLE missing_schema.t (a int);
CREATE TABLE pg_catalog.t (a int);

CREATE TABLE no_columns ();
INSERT INTO no_columns DEFAULT VALUES;
SELECT count(*) FROM no_columns;
CREATE TABLE documents (body json, n int) WITH (fillfactor = 100);
INSERT INTO documents VALUES ('{}', 1), ('{}', 1);
SELECT * FROM documents;
CREATE TABLE documents (a int);
CREATE TABLE IF NOT EXISTS documents (a int);

-- The distribution clause.
CREATE TABLE entries (id int PRIMARY KEY, "Account" int NOT NULL, distribute int CHECK (distribute > 0) CHECK (distribute < 9)) DISTRIBUTE BY HASH ("Account");
INSERT INTO entries VALUES (1, 1, 1), (2, 2, 2);
INSERT INTO entries VALUES (1, 3, 3);
INSERT INTO entries VALUES (3, 3, 9);
SELECT * FROM entries WHERE id = 2;
ALTER TABLE entries DROP CONSTRAINT entries_distribute_check1, DROP CONSTRAINT entries_distribute_check;

-- Indexes.
CREATE INDEX ON entries (distribute DESC, (id + 1), abs(id)) INCLUDE ("Account") WHERE id > 0;
DROP INDEX entries_distribute_expr_abs_Account_idx;
DROP INDEX "entries_distribute_expr_abs_Account_idx";
CREATE UNIQUE INDEX CONCURRENTLY by_distribute ON entries (distribute);
INSERT INTO entries VALUES (4, 4, 2);
CREATE INDEX by_distribute ON entries (id);
CREATE INDEX IF NOT EXISTS by_distribute ON entries (id);
CREATE UNIQUE INDEX failed ON documents (n);
INSERT INTO documents VALUES ('{}', 1);
DROP INDEX failed;
CREATE INDEX ON entries (missing);
CREATE INDEX ON documents (body);
CREATE INDEX ON entries ((random()));
CREATE INDEX ON entries (id) WHERE now() IS NULL;
DROP INDEX entries_pkey;
DROP INDEX entries;
DROP TABLE by_distribute;
CREATE TABLE a_table_with_a_name_that_is_close_to_the_limit_of_63_bytes (a_column_with_a_long_name_as_well serial UNIQUE);
SELECT 'a_table_with_a_name_that_is_c_a_column_with_a_long_name_as__seq'::regclass, to_regclass('missing');

-- CREATE TABLE AS.
CREATE TABLE copied (p) AS SELECT id, "Account" * 1.5 AS q, 'x' AS r FROM entries;
SELECT * FROM copied;
SELECT id INTO selected FROM entries WHERE id = 1;
CREATE TABLE structure AS SELECT * FROM entries WITH NO DATA;
SELECT * FROM structure;
CREATE TABLE IF NOT EXISTS structure AS SELECT 1;
CREATE TABLE invalid AS SELECT 1, 2;
CREATE TABLE invalid AS SELECT 1 / (id - 1) FROM entries;
SELECT * FROM invalid;

-- LIKE.
CREATE TABLE model (gone int, id int GENERATED ALWAYS AS IDENTITY (START 5) PRIMARY KEY, n int DEFAULT 2 CHECK (n > 0) UNIQUE, twice int GENERATED ALWAYS AS (n * 2) STORED);
ALTER TABLE model DROP gone;
CREATE TABLE full_copy (before text, LIKE model INCLUDING ALL, after text);
INSERT INTO full_copy DEFAULT VALUES RETURNING *;
INSERT INTO full_copy DEFAULT VALUES;
INSERT INTO full_copy (n) VALUES (0);
ALTER TABLE full_copy DROP CONSTRAINT full_copy_pkey, DROP CONSTRAINT full_copy_n_key, DROP CONSTRAINT model_n_check;
CREATE TABLE bare_copy (LIKE model);
INSERT INTO bare_copy (id) VALUES (1), (1) RETURNING *;
INSERT INTO bare_copy DEFAULT VALUES;
CREATE TABLE invalid (id int, LIKE model);

-- TRUNCATE and DROP with foreign keys.
CREATE TABLE parent (id serial PRIMARY KEY, code text UNIQUE, up int REFERENCES parent);
CREATE TABLE child (id bigint REFERENCES parent, code varchar(5) REFERENCES parent (code));
INSERT INTO parent (code) VALUES ('a'), ('b');
INSERT INTO child VALUES (1, 'b');
TRUNCATE parent;
TRUNCATE parent, child;
INSERT INTO parent (code) VALUES ('a') RETURNING id;
INSERT INTO child VALUES (3, 'a');
TRUNCATE parent RESTART IDENTITY CASCADE;
INSERT INTO parent (code) VALUES ('a') RETURNING id;
SELECT * FROM child;
DROP TABLE parent;
ALTER TABLE parent DROP CONSTRAINT parent_code_key;
BEGIN;
DROP TABLE parent CASCADE;
INSERT INTO child VALUES (77, 'z');
ROLLBACK;
INSERT INTO child VALUES (77, 'z');
DROP TABLE parent, missing;
DROP TABLE IF EXISTS parent, missing, missing_schema.t, child;
SELECT nextval('parent_id_seq');

-- DDL is transactional.
BEGIN;
CREATE TABLE staged (id serial PRIMARY KEY, v int);
INSERT INTO staged (v) VALUES (1), (2);
CREATE UNIQUE INDEX ON staged (v);
SAVEPOINT before_change;
TRUNCATE staged;
ALTER TABLE staged ADD COLUMN w int;
SELECT * FROM staged;
ROLLBACK TO before_change;
SELECT * FROM staged WHERE v = 2;
COMMIT;
SELECT * FROM staged;
BEGIN;
DROP TABLE staged;
CREATE TABLE staged (other text);
CREATE INDEX CONCURRENTLY ON staged (other);
ROLLBACK;
SELECT * FROM staged;

COMMENT ON TABLE staged IS 'a';
COMMENT ON COLUMN staged.v IS 'b';
COMMENT ON CONSTRAINT staged_pkey ON staged IS 'c';
COMMENT ON INDEX staged_v_idx IS NULL;
COMMENT ON COLUMN staged.missing IS 'd';
COMMENT ON VIEW staged IS 'e';

-- Parameters in the query of a new table.
create type copied_mood as enum ('calm', 'busy');
-- parameters: [3, "text", "busy", null]
create table with_parameters as select g, $2 as label, $3::copied_mood as mood, $4::numeric(5, 2) as amount from generate_series(1, 5) g where g < $1;
table with_parameters;
-- parameters: ["busy", 1]
select * into selected_by_parameters from with_parameters where mood = $1 and g > (select min(g) from with_parameters) limit $2;
table selected_by_parameters;
-- parameters: [1]
create table without_parameter_rows as select $1::int with no data;
-- parameters: [1]
create table with_parameters as select $1::int;
create table without_parameter as select $1;
