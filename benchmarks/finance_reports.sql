-- A skewed ledger for finance_reports.py. :count is the number of entries, a multiple of 1,000.
-- The busiest 1% of the accounts make a fifth of the payments.
CREATE TABLE currencies (id int PRIMARY KEY, code text, rate bigint) DISTRIBUTE BY REPLICATION;
CREATE TABLE customers (id bigint PRIMARY KEY, country int, segment int, signup_month int);
CREATE TABLE accounts (id bigint PRIMARY KEY, customer_id bigint, currency_id int);
CREATE TABLE merchants (id bigint PRIMARY KEY, category int);
CREATE TABLE payments (id bigint PRIMARY KEY, account_id bigint, merchant_id bigint, currency_id int, day int, amount bigint, reference text UNIQUE);
CREATE TABLE entries (account_id bigint, id bigint, payment_id bigint, day int, amount bigint, PRIMARY KEY (account_id, id));
CREATE TABLE settlement_lines (id bigint PRIMARY KEY, reference text, amount bigint, payment_id bigint);
CREATE INDEX ON accounts (customer_id);
CREATE INDEX ON payments (account_id, day);
INSERT INTO currencies SELECT g, 'C' || g, 50 + g FROM generate_series(0, 19) g;
INSERT INTO customers SELECT g, g % 31, g % 5, g % 24 FROM generate_series(0, :count / 40 - 1) g;
INSERT INTO accounts SELECT g, g / 2, g % 20 FROM generate_series(0, :count / 20 - 1) g;
INSERT INTO merchants SELECT g, g % 37 FROM generate_series(0, :count / 1000 - 1) g;
INSERT INTO payments SELECT g, floor(power((g * 7919 % 1000003)::float8 / 1000003, 3) * (:count / 20)), floor(power((g * 104729 % 999983)::float8 / 999983, 4) * (:count / 1000)), g % 20, g * 730 / :count, 1 + g * 31 % 9973, 'R' || g FROM generate_series(0::bigint, :count / 2 - 1) g;
INSERT INTO entries SELECT CASE side WHEN 0 THEN account_id ELSE merchant_id END, 2 * id + side, id, day, (2 * side - 1) * amount FROM payments, generate_series(0, 1) side;
INSERT INTO settlement_lines SELECT g, CASE g % 50 WHEN 0 THEN 'X' ELSE 'R' END || 4 * g, 1 + 4 * g * 31 % 9973 + g % 97 / 96 FROM generate_series(0::bigint, :count / 8 - 1) g;
VACUUM ANALYZE;
-- report: reconciliation through a global unique key
SELECT count(*), count(p.id), count(*) FILTER (WHERE p.amount <> s.amount) FROM settlement_lines s LEFT JOIN payments p ON p.reference = s.reference;
-- report: dormant accounts
SELECT count(*) FROM accounts a WHERE NOT EXISTS (SELECT FROM payments p WHERE p.account_id = a.id AND p.day >= 270);
-- report: entries against payments
SELECT p.currency_id, count(*), sum(abs(e.amount) - p.amount) FROM entries e JOIN payments p ON p.id = e.payment_id GROUP BY 1;
-- report: revenue by country and category
SELECT c.country, m.category, sum(p.amount * r.rate) FROM payments p JOIN accounts a ON a.id = p.account_id JOIN customers c ON c.id = a.customer_id JOIN merchants m ON m.id = p.merchant_id JOIN currencies r ON r.id = p.currency_id GROUP BY 1, 2;
-- report: unbalanced payments
SELECT count(*) FROM (SELECT payment_id FROM entries GROUP BY 1 HAVING sum(amount) <> 0) u;
-- report: percentiles by currency
SELECT currency_id, percentile_disc(0.5) WITHIN GROUP (ORDER BY amount), percentile_disc(0.99) WITHIN GROUP (ORDER BY amount) FROM payments GROUP BY 1;
-- report: monthly active accounts
SELECT day / 30, count(DISTINCT account_id) FROM payments GROUP BY 1;
-- report: turnover rollup
SELECT day / 30, currency_id, sum(amount) FROM payments GROUP BY ROLLUP (1, 2);
-- report: trial balance
SELECT a.currency_id, sum(e.amount) FROM accounts a JOIN entries e ON e.account_id = a.id GROUP BY 1;
-- report: lowest running balance
SELECT min(balance) FROM (SELECT sum(amount) OVER (PARTITION BY account_id ORDER BY id) balance FROM entries) b;
-- application: a customer's latest 20 payments
SELECT p.id, p.amount, r.code FROM accounts a JOIN payments p ON p.account_id = a.id JOIN currencies r ON r.id = p.currency_id WHERE a.customer_id = :count / 200 ORDER BY p.day DESC, p.id DESC LIMIT 20;
-- application: 1,000 lines through a global unique key
SELECT s.id, p.id FROM settlement_lines s JOIN payments p ON p.reference = s.reference WHERE s.id BETWEEN 1 AND 1000;
-- application: UPDATE FROM through a global unique key
UPDATE settlement_lines s SET payment_id = p.id FROM payments p WHERE p.reference = s.reference;
-- subquery: join to DISTINCT
SELECT count(*) FROM accounts a LEFT JOIN (SELECT DISTINCT account_id, currency_id FROM payments) p ON p.account_id = a.id;
-- subquery: join to string_agg
SELECT sum(length(days)) FROM accounts a LEFT JOIN (SELECT account_id, string_agg(day::text, ',') days FROM payments GROUP BY 1) p ON p.account_id = a.id;
-- subquery: EXISTS with a volatile function
SELECT count(*) FROM customers c WHERE EXISTS (SELECT FROM payments p WHERE p.id = c.id AND random() < 2);
