-- Correlated subqueries that join tables on different shards.
CREATE TABLE merchants (id int PRIMARY KEY, name text UNIQUE);
CREATE TABLE payments (id int PRIMARY KEY, merchant_id int, amount int);
CREATE TABLE refunds (payment_id int, details json, rate numeric);
CREATE INDEX ON payments (merchant_id);
INSERT INTO merchants SELECT g, nullif('m' || g, 'm3') FROM generate_series(1, 9) g;
INSERT INTO payments SELECT g, nullif(g % 12, 5), g % 7 FROM generate_series(1, 60) g;
INSERT INTO refunds SELECT nullif(g / 20, 4), '{}', round(1, g % 2) FROM generate_series(1, 1400) g;
-- let chain: FROM payments p JOIN merchants m ON m.id = merchant_id WHERE p.id = payment_id
-- let chain: FROM merchants m JOIN payments p ON m.id = merchant_id WHERE name = 'm' || payment_id
-- let chain: FROM payments q, merchants m, payments p WHERE q.id = payment_id AND m.id = q.merchant_id AND p.merchant_id = m.id AND p.amount > rate
-- let value: name ; coalesce(name, 'none') || rate ; 1 ; count(*) ; sum(p.amount) + payment_id ; count(DISTINCT p.amount)
-- let value: array_agg(p.id ORDER BY p.id) FILTER (WHERE p.amount IS DISTINCT FROM 2) ; sum(100 / coalesce(m.id, 0))
SELECT r.*, (SELECT ${value} ${chain}) FROM refunds r;
SELECT payment_id, CASE WHEN payment_id IN (1, 2) THEN (SELECT 10 / count(*) ${chain}) END FROM refunds;
SELECT payment_id, (SELECT count(*) ${chain}) FROM refunds ORDER BY 1 DESC LIMIT 50;
SELECT * FROM (SELECT payment_id, rate::int FROM refunds ORDER BY 1) r WHERE 0 < (SELECT count(*) ${chain}) ORDER BY 1;
-- let test: EXISTS ; NOT EXISTS ; 2 IN
SELECT count(*) FROM refunds WHERE ${test} (SELECT p.amount ${chain});
UPDATE refunds SET rate = (SELECT count(*) ${chain}) RETURNING *;
