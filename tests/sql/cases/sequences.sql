-- let options: INCREMENT 0 ; MINVALUE 5 MAXVALUE 5 ; START 0 ; AS text ; AS smallint MAXVALUE 40000 ; CACHE 0 ; START 1 START 2 ; OWNED BY missing.a ; START 1.5
CREATE SEQUENCE invalid ${options};

CREATE SEQUENCE s;
SELECT last_value, is_called FROM s;
SELECT currval('s');
SELECT lastval();
SELECT nextval('s'), nextval('s'::text), currval('s'), lastval();
SELECT sum(nextval('s')) FROM generate_series(1, 1000);
SELECT nextval('s');
SELECT setval('s', 5), nextval('s'), setval('s', 2, false), nextval('s');
SELECT setval('s', 0);
SELECT n, nextval('s') FROM generate_series(1, 3) n ORDER BY n DESC;
ALTER SEQUENCE s INCREMENT 10;
SELECT nextval('s') FROM generate_series(1, 2);
BEGIN;
ALTER SEQUENCE s RESTART WITH 100;
SELECT nextval('s');
ROLLBACK;
SELECT nextval('s');
ALTER SEQUENCE s RESTART;
ALTER SEQUENCE s INCREMENT 2;
SELECT nextval('s');
SELECT pg_sequence_last_value('s'), last_value, is_called FROM s;
ALTER SEQUENCE s MINVALUE 50 START 50;
BEGIN READ ONLY;
SELECT nextval('s');
ROLLBACK;

CREATE SEQUENCE descending AS smallint INCREMENT -20000;
SELECT nextval('descending'), nextval('descending');
SELECT nextval('descending');
CREATE SEQUENCE cyclic MINVALUE 2 MAXVALUE 9 START 4 INCREMENT 3 CYCLE;
SELECT nextval('cyclic') FROM generate_series(1, 9);
CREATE SEQUENCE cached CACHE 10 START 9223372036854775806;
SELECT nextval('cached'), nextval('cached');
SELECT nextval('cached');
CREATE SEQUENCE large_steps INCREMENT 4611686018427387904;
SELECT nextval('large_steps'), nextval('large_steps');
-- let attempt: 1 ; 2 ; 3 ; 4
SELECT ${attempt}, nextval('large_steps');

CREATE TABLE t (id bigserial PRIMARY KEY, n int DEFAULT nextval('s'));
SELECT nextval('t');
SELECT nextval('missing');
ALTER SEQUENCE s RENAME TO renamed;
INSERT INTO t DEFAULT VALUES RETURNING *;
SELECT setval(pg_get_serial_sequence('t', 'id'), max(id) + 10) FROM t;
INSERT INTO t DEFAULT VALUES RETURNING *;
DROP SEQUENCE renamed;
DROP SEQUENCE renamed CASCADE;
INSERT INTO t DEFAULT VALUES RETURNING *;
ALTER SEQUENCE cyclic OWNED BY t.n;
DROP TABLE t;
DROP SEQUENCE cyclic;
DROP SEQUENCE IF EXISTS cyclic, descending, t_id_seq;

-- The state is last_value and is_called, whatever ALTER SEQUENCE changes.
CREATE SEQUENCE positioned START 100 INCREMENT 10;
SELECT setval('positioned', 90);
SELECT last_value, is_called FROM positioned;
SELECT setval('positioned', 22, false);
SELECT last_value, is_called FROM positioned;
ALTER SEQUENCE positioned INCREMENT 1;
SELECT nextval('positioned') FROM generate_series(1, 5);
ALTER SEQUENCE positioned START 1 MAXVALUE 30 INCREMENT 7 CYCLE;
SELECT nextval('positioned') FROM generate_series(1, 13);
ALTER SEQUENCE positioned MAXVALUE 1000 INCREMENT 3 NO CYCLE CACHE 10;
SELECT nextval('positioned');
ALTER SEQUENCE positioned MINVALUE 40 START 40;
SELECT nextval('positioned');
ALTER SEQUENCE positioned CACHE 1;
SELECT nextval('positioned'), setval('positioned', 1000);
BEGIN;
ALTER SEQUENCE positioned CYCLE;
SAVEPOINT before_wrap;
-- expect: 0A000
SELECT nextval('positioned');
ROLLBACK;
SELECT nextval('positioned');

CREATE SEQUENCE full_range MINVALUE -9223372036854775808 INCREMENT 4611686018427387904;
SELECT nextval('full_range') FROM generate_series(1, 4);
-- let attempt: 1 ; 2 ; 3 ; 4 ; 5
SELECT ${attempt}, nextval('full_range');
CREATE SEQUENCE full_descent MAXVALUE 9223372036854775807 INCREMENT -9223372036854775808 CACHE 9223372036854775807;
SELECT ${attempt}, nextval('full_descent');

CREATE TABLE wrapped (id smallint GENERATED ALWAYS AS IDENTITY (START 32767 CYCLE), amount int);
INSERT INTO wrapped (amount) SELECT generate_series(1, 3);
ALTER TABLE wrapped ALTER id TYPE int;
INSERT INTO wrapped (amount) VALUES (4) RETURNING id;
