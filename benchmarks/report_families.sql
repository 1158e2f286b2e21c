-- Reports for compare_queries.py --file, on tables with composite keys and on tables that are not
-- co-located. :count is the number of customers, a multiple of 40.
CREATE TABLE customers (store int, district int, id int, balance bigint, segment int, PRIMARY KEY (store, district, id));
CREATE TABLE orders (store int, district int, id int, customer_id int, carrier int, PRIMARY KEY (store, district, id));
CREATE TABLE order_lines (store int, district int, order_id int, line int, product_id int, amount bigint, PRIMARY KEY (store, district, order_id, line));
CREATE TABLE products (id int PRIMARY KEY, brand int, name text);
CREATE TABLE countries (id int PRIMARY KEY, name text);
CREATE TABLE merchants (id int PRIMARY KEY, country_id int, name text);
CREATE TABLE payments (id bigint PRIMARY KEY, merchant_id int, day int, amount bigint, reference text);
CREATE TABLE postings (id bigint PRIMARY KEY, payment_id bigint, amount bigint);
CREATE TABLE refunds (id bigint PRIMARY KEY, payment_id bigint, amount bigint);
CREATE INDEX ON orders (store, district, customer_id);
CREATE INDEX ON payments (merchant_id);
CREATE INDEX ON postings (payment_id);
INSERT INTO customers SELECT g % 4, g / 4 % 10, g / 40, g % 977, g % 5 FROM generate_series(0, :count - 1) g;
INSERT INTO orders SELECT store, district, id, id * 7 % (:count / 40), nullif(id % 10, 0) FROM customers;
INSERT INTO order_lines SELECT store, district, id, g, (id * 31 + g * 977 + district) % (:count / 4), id % 100 + g FROM orders, generate_series(1, 8) g;
INSERT INTO products SELECT g, g % 25, 'product ' || g FROM generate_series(0, :count / 4) g;
INSERT INTO countries SELECT g, 'country ' || g FROM generate_series(0, 19) g;
INSERT INTO merchants SELECT g, g % 20, 'merchant ' || g FROM generate_series(0, :count / 40 - 1) g;
INSERT INTO payments SELECT g, g % (:count / 40), g % 365, g % 9973, 'r' || g FROM generate_series(1, 4 * :count) g;
INSERT INTO postings SELECT g, g::bigint * 7919 % (4 * :count) + 1, g % 991 FROM generate_series(1, 8 * :count) g;
INSERT INTO refunds SELECT g, g * 37 % (4 * :count), g % 89 FROM generate_series(1, :count / 10) g;
ANALYZE;
-- correlated join on composite keys
SELECT count(*) FROM customers c WHERE balance < (SELECT sum(amount) FROM orders o, order_lines l WHERE (l.store, l.district, l.order_id) = (o.store, o.district, o.id) AND (o.store, o.district, o.customer_id) = (c.store, c.district, c.id));
-- the same with the large table first
SELECT count(*) FROM customers c WHERE balance < (SELECT sum(amount) FROM order_lines l, orders o WHERE (l.store, l.district, l.order_id) = (o.store, o.district, o.id) AND l.amount > 3 AND (o.store, o.district, o.customer_id) = (c.store, c.district, c.id));
-- one customer's lines
SELECT sum(amount) FROM order_lines l JOIN orders o USING (store, district) WHERE l.order_id = o.id AND store = 1 AND district = 2 AND customer_id = 7;
-- recent products of a district
SELECT count(DISTINCT p.id) FROM order_lines l JOIN products p ON p.id = product_id WHERE store = 1 AND district = 2 AND order_id BETWEEN 1 AND 20 AND brand < 9;
-- correlated join across shards
SELECT sum((SELECT sum(e.amount) FROM payments p JOIN postings e ON e.payment_id = p.id WHERE p.merchant_id = m.id)) FROM merchants m WHERE country_id = 3;
-- correlated join by keys
SELECT count((SELECT m.name FROM payments p JOIN merchants m ON m.id = p.merchant_id WHERE p.id = r.payment_id)) FROM refunds r;
-- correlated join without an index
SELECT sum((SELECT sum(r.amount) FROM payments p JOIN refunds r ON r.payment_id = p.id WHERE p.merchant_id = m.id)) FROM merchants m WHERE country_id = 3;
-- EXISTS with a join
SELECT count(*) FROM merchants m WHERE EXISTS (SELECT FROM payments p JOIN refunds r ON r.payment_id = p.id WHERE p.merchant_id = m.id AND r.amount > 80);
-- nested EXISTS
SELECT count(*) FROM refunds x WHERE EXISTS (SELECT FROM refunds z WHERE z.amount = x.amount AND NOT EXISTS (SELECT FROM refunds w WHERE w.payment_id = x.id));
-- nested NOT EXISTS
SELECT count(*) FROM refunds x WHERE x.amount = 1 AND NOT EXISTS (SELECT FROM refunds z WHERE z.amount = x.amount AND NOT EXISTS (SELECT FROM refunds w WHERE w.payment_id = x.id + z.id));
-- large join across shards
SELECT sum(e.amount - p.amount), max(reference) FROM postings e JOIN payments p ON p.id = e.payment_id;
-- large join with wide rows
SELECT max(reference || e.amount), sum(day + p.amount + merchant_id) FROM postings e LEFT JOIN payments p ON p.id = e.payment_id;
-- reconciliation across shards
SELECT count(*) FROM payments p WHERE amount <> (SELECT sum(amount) FROM postings WHERE payment_id = p.id);
-- anti join across shards
SELECT count(*) FROM payments p WHERE NOT EXISTS (SELECT FROM postings WHERE payment_id = p.id AND amount > 900);
-- join with small hashed tables
SELECT c.name, sum(amount) FROM payments p JOIN merchants m ON m.id = merchant_id JOIN countries c ON c.id = country_id GROUP BY 1;
-- filtered chain of four tables
SELECT sum(e.amount) FROM postings e JOIN payments p ON p.id = e.payment_id JOIN merchants m ON m.id = merchant_id JOIN countries c ON c.id = country_id WHERE c.name = 'country 3';
-- small table without an index
SELECT day, sum(r.amount) FROM payments p JOIN refunds r ON r.payment_id = p.id GROUP BY 1;
-- revenue by brand and segment
SELECT brand, segment, sum(amount) FROM customers c JOIN orders o USING (store, district) JOIN order_lines l USING (store, district) JOIN products p ON p.id = product_id WHERE o.customer_id = c.id AND l.order_id = o.id GROUP BY 1, 2;
-- above the merchant's average
SELECT count(*) FROM payments p WHERE day = 7 AND amount > (SELECT avg(amount) FROM payments WHERE merchant_id = p.merchant_id);
