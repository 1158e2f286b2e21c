-- Statements for compare_queries.py. The first block is the set-up; each later one starts with its
-- name. :count is the number of accounts.
CREATE TABLE regions (id int PRIMARY KEY, name text NOT NULL) DISTRIBUTE BY REPLICATION;
CREATE TABLE accounts (id bigint PRIMARY KEY, balance bigint NOT NULL, region int NOT NULL, email text UNIQUE);
CREATE TABLE entries (account_id bigint, transfer_id bigint, amount numeric(18, 2) NOT NULL, merchant int NOT NULL, PRIMARY KEY (account_id, transfer_id));
CREATE TABLE holds (id bigint PRIMARY KEY, account_id bigint REFERENCES accounts, amount bigint);
CREATE TABLE staging (id bigint, account_id bigint);
CREATE INDEX ON entries (merchant);
INSERT INTO regions SELECT g, 'region ' || g FROM generate_series(0, 49) g;
INSERT INTO accounts SELECT g, g::bigint * 7919 % 100000, g % 50, 'user' || g FROM generate_series(1, :count) g;
INSERT INTO entries SELECT g % :count + 1, g / 2, g % 9973 * 0.25, g % 10007 FROM generate_series(1, 4 * :count) g;
INSERT INTO holds SELECT g, g * 3, g FROM generate_series(1, :count / 4) g;
INSERT INTO staging SELECT g, g * 7 % :count FROM generate_series(1, 100) g;
ANALYZE;
-- key look-up
SELECT * FROM accounts WHERE id = 77;
-- global index look-up
SELECT * FROM accounts WHERE email = 'user77';
-- local index look-up
SELECT sum(amount) FROM entries WHERE merchant = 77;
-- key list
SELECT sum(balance) FROM accounts WHERE id = ANY (ARRAY(SELECT generate_series(1, 200)));
-- keyset page
SELECT * FROM entries WHERE (account_id, transfer_id) > (500, 1) ORDER BY 1, 2 LIMIT 20;
-- total
SELECT sum(balance) FROM accounts;
-- filtered total
SELECT count(*), avg(amount) FROM entries WHERE amount > 100 AND transfer_id % 3 = 0;
-- few groups
SELECT region, count(*), sum(balance) FROM accounts GROUP BY region;
-- many groups
SELECT count(*) FROM (SELECT FROM entries GROUP BY transfer_id HAVING sum(amount) > 100) s;
-- count distinct
SELECT region, count(DISTINCT balance) FROM accounts GROUP BY region;
-- median
SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY balance) FROM accounts;
-- top 10
SELECT id FROM accounts ORDER BY balance DESC, id LIMIT 10;
-- sort
SELECT email FROM accounts ORDER BY balance, email OFFSET :count - 1;
-- replicated join
SELECT name, sum(balance) FROM accounts JOIN regions r ON r.id = region GROUP BY name;
-- co-located join
SELECT region, sum(amount) FROM accounts JOIN entries ON account_id = id GROUP BY region;
-- reconciliation
SELECT count(*) FROM accounts LEFT JOIN (SELECT account_id, sum(amount) FROM entries GROUP BY 1) e ON account_id = id WHERE balance <> coalesce(sum, 0);
-- small join on a key
SELECT sum(balance) FROM accounts a JOIN staging ON account_id = a.id;
-- large join on a key
SELECT sum(balance) FROM accounts a JOIN holds ON account_id = a.id;
-- small join without an index
SELECT count(*) FROM holds JOIN staging USING (account_id) WHERE staging.id < 10;
-- large join without an index
SELECT count(*) FROM entries e JOIN holds h ON e.transfer_id = h.account_id;
-- anti join
SELECT count(*) FROM accounts a WHERE NOT EXISTS (SELECT FROM holds WHERE account_id = a.id);
-- correlated subquery
SELECT max((SELECT sum(amount) FROM entries WHERE account_id = id)) FROM accounts;
-- NOT IN
SELECT count(*) FROM accounts WHERE id NOT IN (SELECT account_id FROM staging);
-- lateral top 1
SELECT sum(amount) FROM staging s, LATERAL (SELECT amount FROM entries WHERE account_id = s.account_id ORDER BY transfer_id DESC LIMIT 1) e;
-- window per account
SELECT max(total) FROM (SELECT sum(amount) OVER (PARTITION BY account_id ORDER BY transfer_id) AS total FROM entries) s;
-- window across shards
SELECT max(rank) FROM (SELECT rank() OVER (PARTITION BY region ORDER BY balance) FROM accounts) s;
-- except
SELECT count(*) FROM (SELECT id FROM accounts EXCEPT SELECT account_id FROM holds) s;
-- recursion
WITH RECURSIVE chain AS (SELECT 1::bigint AS id UNION ALL SELECT a.id FROM chain c JOIN accounts a ON a.id = c.id + 1 WHERE c.id < 100) SELECT count(*) FROM chain;
-- bulk insert
INSERT INTO entries SELECT g, -1, 1, 1 FROM generate_series(1, :count / 10) g;
-- bulk insert with a foreign key
INSERT INTO holds SELECT -g, g, 1 FROM generate_series(1, :count / 10) g;
-- bulk update
UPDATE accounts SET balance = balance + 1 WHERE region < 5;
-- bulk upsert
INSERT INTO entries SELECT g, g / 2, 1, 1 FROM generate_series(1, :count / 10) g ON CONFLICT (account_id, transfer_id) DO UPDATE SET amount = entries.amount + 1;
-- bulk upsert on a global key
INSERT INTO accounts SELECT -g, 1, 1, 'user' || g * 200 FROM generate_series(1, :count / 100) g ON CONFLICT (email) DO UPDATE SET balance = 0;
-- delete of a parent
DELETE FROM accounts WHERE id = 77;
-- queue poll
UPDATE holds SET amount = 0 WHERE id = (SELECT id FROM holds ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED);
-- one-statement payment
WITH debit AS (UPDATE accounts SET balance = balance - 5 WHERE id = 1 AND balance >= 5 RETURNING id), credit AS (UPDATE accounts SET balance = balance + 5 FROM debit WHERE accounts.id = 2 RETURNING accounts.id) INSERT INTO entries SELECT id, -7, -5, 0 FROM debit UNION ALL SELECT id, -7, 5, 0 FROM credit;
-- replicated outer join under ROLLUP
SELECT name, count(a.id), sum(balance) FROM regions r LEFT JOIN accounts a ON region = r.id GROUP BY ROLLUP (name);
-- ROLLUP
SELECT region, balance % 4, count(*), sum(balance) FROM accounts GROUP BY ROLLUP (1, 2);
