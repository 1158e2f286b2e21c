-- A rewrite fills the indexes without a constraint in separate passes. The table has enough rows
-- for those passes to spill on one group.
CREATE TABLE t (id int, parent_id int, name text, code int, amount int);
INSERT INTO t SELECT n, n % 1000, CASE WHEN n % 7 > 0 THEN md5(n::text) END, -n, n % 50 FROM generate_series(1, 6000) n;
CREATE INDEX ON t (parent_id);
CREATE INDEX ON t (name DESC) INCLUDE (amount);
CREATE INDEX ON t ((code * 2)) WHERE amount = 3;
CREATE UNIQUE INDEX ON t (code);

ALTER TABLE t ADD PRIMARY KEY (id);
SELECT * FROM t WHERE parent_id = 17;
SELECT name, amount FROM t WHERE name = md5('5999');
SELECT id FROM t WHERE code * 2 = -106 AND amount = 3;
INSERT INTO t VALUES (6001, 0, 'duplicate', -1, 0);

-- The passes read the converted values, and the transaction's earlier writes.
BEGIN;
UPDATE t SET parent_id = 17 WHERE id = 1;
DELETE FROM t WHERE id = 1017;
ALTER TABLE t ALTER parent_id TYPE bigint USING parent_id + 1, ADD COLUMN serial_number serial;
INSERT INTO t VALUES (6002, 18, 'new', 1, 0);
SELECT id FROM t WHERE parent_id = 18;
COMMIT;
SELECT id FROM t WHERE parent_id = 18;

-- An error in an index's expression fails the rewrite, and the old entries remain.
ALTER TABLE t ALTER code TYPE int USING code - 2000000000;
SELECT id FROM t WHERE code * 2 = -106 AND amount = 3;

BEGIN;
SAVEPOINT before_rewrite;
ALTER TABLE t ALTER parent_id TYPE int USING 0;
ROLLBACK TO before_rewrite;
ALTER TABLE t DROP CONSTRAINT t_pkey;
COMMIT;
DELETE FROM t WHERE id = 17;
SELECT id FROM t WHERE parent_id = 18;
SELECT name, amount FROM t WHERE name = md5('5999');
