-- Joins for compare_queries.py --file whose sides are not co-located, and too large to broadcast.
-- :count is the number of orders. From about 600,000 on, their hash table exceeds work_mem.
CREATE TABLE orders (id bigint PRIMARY KEY, amount bigint);
CREATE TABLE recent_orders (id bigint PRIMARY KEY, amount bigint);
CREATE TABLE items (id bigint PRIMARY KEY, order_id bigint, amount bigint);
CREATE TABLE events (id int, bucket int, region int);
INSERT INTO orders SELECT g, g % 997 FROM generate_series(1, :count) g;
INSERT INTO recent_orders SELECT * FROM orders WHERE id > :count * 0.6;
INSERT INTO items SELECT g, g::bigint * 7919 % :count + 1, g % 991 FROM generate_series(1, 2 * :count) g;
INSERT INTO events SELECT g, g % 1000, g % 100 FROM generate_series(1, 10000) g;
ANALYZE;
-- right side within work_mem
SELECT count(*), sum(i.amount - o.amount) FROM items i JOIN recent_orders o ON o.id = order_id;
-- right side above work_mem
SELECT count(*), sum(i.amount - o.amount) FROM items i JOIN orders o ON o.id = order_id;
-- nested EXISTS without indexes
SELECT count(*) FROM events x WHERE EXISTS (SELECT FROM events z WHERE z.region = x.region AND NOT EXISTS (SELECT FROM events w WHERE w.bucket = x.bucket));
