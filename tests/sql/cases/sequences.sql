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
