-- Statements for compare_queries.py that need few rows of a large table, or for which an index is
-- the wrong choice. :count is the number of orders, at least 100,000. A line \bind has the
-- values of the parameters, as JSON.
CREATE TABLE customers (id int PRIMARY KEY, name text, country text);
CREATE TABLE orders (id int PRIMARY KEY, region int, customer_id int, status text, placed_at int, total int, code text, deleted_at int);
CREATE TABLE entries (merchant_id int, id int, created_at int, amount int, PRIMARY KEY (merchant_id, id));
CREATE TABLE items (id int, batch int, branch int);
INSERT INTO customers SELECT g, 'name ' || g, CASE WHEN g % 5000 = 0 THEN 'IS' ELSE 'DE' END FROM generate_series(1, :count / 10) g;
INSERT INTO orders SELECT g, 1, CASE WHEN g > 3 THEN g % (:count / 10) + 1 END, CASE WHEN g % (:count / 4) = 0 THEN 'open' ELSE 'paid' END, g * 2, g % 100, 'c' || g || '-x', CASE WHEN g % 10000 = 0 THEN g END FROM generate_series(1, :count) g;
INSERT INTO entries SELECT CASE WHEN g % 2 = 0 THEN 0 ELSE g % 5000 END, g, g, g % 97 FROM generate_series(1, :count) g;
INSERT INTO items SELECT g, g % 800, g % 100 FROM generate_series(1, 8000) g;
CREATE INDEX ON orders (region);
CREATE INDEX ON orders (customer_id);
CREATE INDEX ON orders (placed_at);
CREATE INDEX ON orders (deleted_at);
CREATE INDEX ON orders (code text_pattern_ops);
CREATE INDEX ON orders (upper(code));
CREATE INDEX ON orders (total) WHERE status = 'open';
CREATE INDEX ON entries (created_at);
CREATE FUNCTION get_orders(region_id int) RETURNS SETOF orders LANGUAGE sql STABLE AS 'SELECT * FROM orders WHERE region = region_id';
CREATE FUNCTION get_totals(owner_id int) RETURNS TABLE (id int, total int) LANGUAGE sql STABLE AS 'SELECT id, total FROM orders WHERE customer_id = $1';
CREATE FUNCTION is_recent(placed_at int) RETURNS boolean LANGUAGE sql IMMUTABLE AS 'SELECT placed_at > 2 * :count - 20';
VACUUM ANALYZE;
-- index with one value
SELECT count(*) FROM orders WHERE region = 1 AND customer_id = 50;
-- index with one value beside a range
SELECT count(*) FROM orders WHERE region = 1 AND placed_at BETWEEN 100 AND 120;
-- common value
SELECT sum(total) FROM orders WHERE region = 1;
-- update beside an index with one value
UPDATE orders SET total = total + 1 WHERE region = 1 AND customer_id = 50;
-- partial index for a parameter
SELECT count(*) FROM orders WHERE status = %(1)s;
\bind ["open"]
-- parameter outside a partial index
SELECT count(*) FROM orders WHERE status = %(1)s;
\bind ["paid"]
-- LIKE with a prefix
SELECT count(*) FROM orders WHERE code LIKE %(1)s;
\bind ["c4242-%"]
-- LIKE without a prefix
SELECT count(*) FROM orders WHERE code LIKE %(1)s;
\bind ["%4242-x"]
-- optional filter with OR
SELECT count(*) FROM orders WHERE (%(1)s::int IS NULL OR customer_id = %(1)s) AND code = coalesce(%(2)s, code);
\bind [50, null]
-- optional filter with coalesce
SELECT count(*) FROM orders WHERE (%(1)s::int IS NULL OR customer_id = %(1)s) AND code = coalesce(%(2)s, code);
\bind [null, "c4242-x"]
-- newest entry of a large merchant
SELECT id FROM entries WHERE merchant_id = %(1)s ORDER BY created_at DESC LIMIT 1;
\bind [0]
-- newest entry of a small merchant
SELECT id FROM entries WHERE merchant_id = %(1)s ORDER BY created_at DESC LIMIT 1;
\bind [7]
-- period of a large merchant
SELECT sum(amount) FROM entries WHERE merchant_id = 0 AND created_at BETWEEN 5000 AND 5100;
-- narrow range
SELECT sum(total) FROM orders WHERE placed_at BETWEEN %(1)s AND %(2)s;
\bind [1000, 1100]
-- count of a range
SELECT count(*) FROM orders WHERE placed_at < :count / 10;
-- wide range
SELECT sum(total) FROM orders WHERE placed_at BETWEEN %(1)s AND %(2)s;
\bind [1000, :count]
-- rare NULL
SELECT count(*) FROM orders WHERE customer_id IS NULL;
-- common NULL
SELECT sum(total) FROM orders WHERE deleted_at IS NULL;
-- rare NULL in a join
SELECT count(*) FROM orders o JOIN entries e ON e.created_at = o.id WHERE o.customer_id IS NULL;
-- IS NOT NULL
SELECT count(*) FROM orders WHERE deleted_at IS NOT NULL;
-- OR of ranges
SELECT count(*) FROM orders WHERE id BETWEEN 5 AND 9 OR id BETWEEN 700 AND 704;
-- OR beside an index with one value
SELECT count(*) FROM orders WHERE region = 1 AND (customer_id = 50 OR code = 'c77-x');
-- join from a rare value
SELECT count(*) FROM orders o JOIN customers c ON c.id = o.customer_id WHERE o.region = 1 AND c.country = 'IS';
-- page of a join
SELECT o.id, c.name FROM orders o JOIN customers c ON c.id = o.customer_id WHERE c.country = 'DE' ORDER BY o.placed_at DESC LIMIT 10;
-- page of a join with a rare value
SELECT o.id FROM orders o JOIN customers c ON c.id = o.customer_id WHERE c.name = 'name 77' ORDER BY o.placed_at DESC LIMIT 10;
-- page with a common value
SELECT id FROM orders WHERE region = 1 ORDER BY placed_at DESC LIMIT 10;
-- page by an order prefix
SELECT id FROM orders ORDER BY placed_at DESC, total LIMIT 3;
-- page by an expression
SELECT id FROM orders ORDER BY upper(code) LIMIT 3;
-- page by an optional order
SELECT id FROM orders ORDER BY CASE WHEN %(1)s = 'up' THEN placed_at END, CASE WHEN %(1)s = 'down' THEN placed_at END DESC LIMIT 3;
\bind ["down"]
-- page of groups
SELECT customer_id, sum(total) FROM orders GROUP BY 1 ORDER BY 1 LIMIT 5;
-- last page of groups
SELECT merchant_id, count(*) FROM entries GROUP BY 1 ORDER BY 1 DESC LIMIT 5;
-- page of a grouped join
SELECT c.id, count(o.id) FROM customers c LEFT JOIN orders o ON o.customer_id = c.id GROUP BY c.id ORDER BY c.id LIMIT 2;
-- page of a grouped join with dependent columns
SELECT c.id, c.name, sum(o.total) FROM customers c JOIN orders o ON o.customer_id = c.id GROUP BY c.id HAVING count(*) > 9 ORDER BY c.id DESC LIMIT 5;
-- page of DISTINCT
SELECT DISTINCT customer_id FROM orders ORDER BY 1 LIMIT 5;
-- page of DISTINCT ON
SELECT DISTINCT ON (customer_id) customer_id, id FROM orders ORDER BY customer_id, placed_at DESC LIMIT 5;
-- page of a DISTINCT join
SELECT DISTINCT c.id, c.name FROM customers c JOIN orders o ON o.customer_id = c.id WHERE o.total < 50 ORDER BY c.id LIMIT 5;
-- page of a semi join with a rare value
SELECT id FROM customers c WHERE EXISTS (SELECT FROM orders o WHERE o.customer_id = c.id AND o.placed_at > 2 * :count - 4000) ORDER BY id LIMIT 10;
-- latest row for each key
SELECT id, (SELECT max(placed_at) FROM orders WHERE customer_id = c.id) FROM customers c WHERE id < 50;
-- unused left join
SELECT count(*) FROM orders o LEFT JOIN customers c ON c.id = o.customer_id WHERE o.placed_at < 20000;
-- page of UNION ALL
SELECT placed_at, total FROM orders UNION ALL SELECT created_at, amount FROM entries ORDER BY 1 DESC LIMIT 10;
-- page by row number
SELECT id FROM (SELECT id, row_number() OVER (ORDER BY id) AS position FROM orders) numbered WHERE position <= 2;
-- later page by rank
SELECT id FROM (SELECT id, rank() OVER (ORDER BY placed_at DESC) AS position FROM orders) ranked WHERE position BETWEEN 21 AND 40;
-- page with a window
SELECT id, sum(total) OVER (ORDER BY id) FROM orders ORDER BY id LIMIT 10;
-- function that returns rows
SELECT total FROM get_orders(1) WHERE id = 42;
-- lateral function
SELECT sum(t.total) FROM customers c, get_totals(c.id) t WHERE c.id < 200;
-- scalar function
SELECT count(*) FROM orders WHERE is_recent(placed_at);
-- nested NOT EXISTS
SELECT count(*) FROM items a JOIN items b USING (batch) WHERE EXISTS (SELECT FROM items c WHERE c.branch = b.branch AND NOT EXISTS (SELECT FROM items d WHERE d.batch = a.batch));
-- EXISTS in an OR
SELECT count(*) FROM items a WHERE a.id < 5 OR EXISTS (SELECT FROM items b WHERE b.batch = a.id AND EXISTS (SELECT FROM items c WHERE c.id = b.branch));
