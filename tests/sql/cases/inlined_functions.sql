-- The body of a simple SQL function replaces its call. The results are those of a call.
CREATE DOMAIN positive AS int CHECK (VALUE > 0);
CREATE TABLE orders (id int PRIMARY KEY, gone int, owner int, total numeric(8, 2), code varchar(6), size positive);
ALTER TABLE orders DROP COLUMN gone;
INSERT INTO orders SELECT g, nullif(g % 5, 0), g * 1.25, 'c' || g, g FROM generate_series(1, 30) g;
CREATE INDEX ON orders (owner);

CREATE FUNCTION get_orders(owner_id int) RETURNS SETOF orders LANGUAGE sql STABLE AS 'SELECT * FROM orders WHERE owner = owner_id';
CREATE FUNCTION get_others(owner int) RETURNS SETOF orders LANGUAGE sql STABLE STRICT AS 'SELECT * FROM orders WHERE owner IS DISTINCT FROM get_others.owner AND owner = owner';
CREATE FUNCTION get_rows(int) RETURNS SETOF orders LANGUAGE sql STABLE AS 'SELECT o FROM orders o WHERE owner = $1';
CREATE FUNCTION get_page(int, page_size int DEFAULT 2) RETURNS TABLE (id bigint, label text) LANGUAGE sql STABLE AS 'SELECT id, code FROM orders WHERE owner >= $1 ORDER BY id DESC LIMIT page_size OFFSET $1';
CREATE FUNCTION get_sums(factor int, OUT key int, OUT total int) RETURNS SETOF record LANGUAGE sql STABLE AS 'SELECT factor, sum(factor) FROM orders GROUP BY factor, owner HAVING count(*) > factor';
CREATE FUNCTION get_ids(bound int) RETURNS SETOF int LANGUAGE sql IMMUTABLE AS 'WITH RECURSIVE n AS (SELECT 1 AS i UNION ALL SELECT i + 1 FROM n WHERE i < bound) SELECT i FROM n WHERE i IN (SELECT id FROM orders WHERE owner <= bound) UNION SELECT bound';
CREATE FUNCTION get_named(int, OUT number int) RETURNS SETOF int LANGUAGE sql STABLE AS 'SELECT o.id FROM get_orders($1 + 1) o, get_ids($1) i WHERE o.id > i';
CREATE FUNCTION get_ranks(width int) RETURNS TABLE (id int, total bigint) LANGUAGE sql STABLE AS 'SELECT id, count(*) OVER (ORDER BY id ROWS coalesce(width, 0) PRECEDING) FROM orders WHERE id < 6';
CREATE FUNCTION get_sizes(int) RETURNS SETOF positive LANGUAGE sql STABLE AS 'SELECT (size + $1)::positive FROM orders WHERE id < 3';
-- let function: get_orders ; get_others ; get_rows ; get_page ; get_sums ; get_ids ; get_named ; get_ranks ; get_sizes
-- let argument: 2 ; NULL ; (SELECT min(id) FROM orders)
SELECT * FROM ${function}(${argument});
SELECT f::text FROM ${function}(1) f;
SELECT o.id, f.* FROM orders o, ${function}(o.owner) f WHERE o.id < 7;
SELECT o.id, f.* FROM orders o LEFT JOIN ${function}(o.owner + 1) f ON o.id % 2 = 0 WHERE o.id < 7;
SELECT id, (SELECT count(*) FROM ${function}(owner)) FROM orders WHERE EXISTS (SELECT FROM ${function}(id));
SELECT owner, (SELECT count(*) FROM ${function}(owner)) FROM orders GROUP BY owner;
SELECT count(*) FROM ${function}(3) WITH ORDINALITY;
SELECT count(*) FROM ${function}(1) a FULL JOIN ${function}(2) b ON a::text = b::text;
-- parameters: [3, 1]
SELECT f.*, $2::int FROM ${function}($1) f;
SELECT id, (SELECT count(*) FROM get_orders(owner)) FROM orders GROUP BY owner;
SELECT array_agg(id) FROM get_page(1, 5);
SELECT * FROM get_page(1, -1);
SELECT * FROM get_sizes(-1);
SELECT * FROM get_page(1) AS p(a, b) WHERE a > 28;
WITH orders AS (SELECT 1) SELECT id FROM get_orders(1);
SELECT id FROM get_orders(1) FOR UPDATE;
-- The query of a stable function does not see the writes of its statement.
UPDATE orders SET owner = 1 FROM get_orders(2) f WHERE f.id = orders.id RETURNING orders.id, (SELECT count(*) FROM get_orders(1));
INSERT INTO orders SELECT id + 100, owner FROM get_orders(3) RETURNING id;

CREATE FUNCTION add_fee(amount numeric, fee int DEFAULT 1) RETURNS int LANGUAGE sql AS 'SELECT amount + fee * fee';
CREATE FUNCTION is_missing(int) RETURNS boolean LANGUAGE sql STRICT IMMUTABLE AS 'SELECT $1 IS NULL';
CREATE FUNCTION get_same(int) RETURNS int LANGUAGE sql AS 'SELECT $1';
CREATE FUNCTION get_constant(int) RETURNS text LANGUAGE sql AS $$SELECT 'x'$$;
CREATE FUNCTION shorten(int) RETURNS varchar LANGUAGE sql AS 'SELECT (1000 * $1)::varchar(2)';
CREATE FUNCTION divide(int) RETURNS int LANGUAGE sql AS 'SELECT CASE WHEN $1 <> 2 THEN 10 / ($1 - 2) END';
-- let call: add_fee(total) ; add_fee(1, owner) ; is_missing(owner) ; get_same(size) ; get_constant(owner) ; shorten(owner) ; divide(owner) ; divide(divide(owner))
SELECT id, ${call} FROM orders;
SELECT ${call}, count(*) FROM orders GROUP BY ${call} ORDER BY 1;
SELECT ${call} FROM orders GROUP BY code;
SELECT owner, add_fee(sum(total), owner) FROM orders GROUP BY owner;
CREATE SEQUENCE counter;
SELECT add_fee(id, nextval('counter')::int) FROM orders WHERE id = 1;
SELECT currval('counter');

-- A body that has become invalid stays a call.
SET check_function_bodies = off;
CREATE FUNCTION get_missing(int) RETURNS SETOF int LANGUAGE sql STABLE AS 'SELECT id FROM missing_table';
SELECT * FROM get_missing(1);
PREPARE list_orders AS SELECT id FROM get_orders(1);
EXECUTE list_orders;
CREATE OR REPLACE FUNCTION get_orders(owner_id int) RETURNS SETOF orders LANGUAGE sql STABLE AS 'SELECT * FROM orders WHERE id = owner_id';
EXECUTE list_orders;

-- The number of calls in a statement does not decide whether two of them are equal.
create function twice(x bigint) returns bigint language sql immutable as 'select x + x';
create table counts (n bigint);
insert into counts values (1), (1), (2);
select twice(n), twice(n), twice(n), twice(n), twice(n), twice(n), twice(n), twice(n), twice(n), twice(n), twice(n), twice(n), twice(n), twice(n), twice(n), twice(n), twice(n), twice(n), twice(n), twice(n), twice(n), twice(n), twice(n), twice(n), twice(n), twice(n), twice(n), twice(n), twice(n), twice(n), twice(n), twice(n), twice(n), twice(n), twice(n), twice(n), twice(n), twice(n), twice(n), twice(n), twice(n), twice(n), twice(n), twice(n), twice(n), twice(n), twice(n), twice(n), twice(n), twice(n), twice(n), twice(n), twice(n), twice(n), twice(n), twice(n), twice(n), twice(n), twice(n), twice(n), twice(n), twice(n), twice(n), twice(n), twice(n), twice(n), twice(n), twice(n), twice(n), twice(n), twice(n), twice(n), twice(n), twice(n), twice(n), twice(n), twice(n), twice(n), twice(n), twice(n), twice(n), twice(n), twice(n), twice(n), twice(n), twice(n), twice(n), twice(n), twice(n), twice(n), twice(n), twice(n), twice(n), twice(n), twice(n), twice(n), twice(n), twice(n), twice(n), twice(n), twice(n) from counts group by twice(n);
select distinct twice(n), twice(n), twice(n), twice(n), twice(n), twice(n), twice(n), twice(n), twice(n), twice(n), twice(n), twice(n), twice(n), twice(n), twice(n), twice(n), twice(n), twice(n), twice(n), twice(n), twice(n), twice(n), twice(n), twice(n), twice(n), twice(n), twice(n), twice(n), twice(n), twice(n), twice(n), twice(n), twice(n), twice(n), twice(n), twice(n), twice(n), twice(n), twice(n), twice(n), twice(n), twice(n), twice(n), twice(n), twice(n), twice(n), twice(n), twice(n), twice(n), twice(n), twice(n), twice(n), twice(n), twice(n), twice(n), twice(n), twice(n), twice(n), twice(n), twice(n), twice(n), twice(n), twice(n), twice(n), twice(n), twice(n), twice(n), twice(n), twice(n), twice(n), twice(n), twice(n), twice(n), twice(n), twice(n), twice(n), twice(n), twice(n), twice(n), twice(n), twice(n), twice(n), twice(n), twice(n), twice(n), twice(n), twice(n), twice(n), twice(n), twice(n), twice(n), twice(n), twice(n), twice(n), twice(n), twice(n), twice(n), twice(n), twice(n), twice(n) from counts order by twice(n);
-- The expansion of all these calls would have 2^50 nodes.
select twice(twice(twice(twice(twice(twice(twice(twice(twice(twice(twice(twice(twice(twice(twice(twice(twice(twice(twice(twice(twice(twice(twice(twice(twice(twice(twice(twice(twice(twice(twice(twice(twice(twice(twice(twice(twice(twice(twice(twice(twice(twice(twice(twice(twice(twice(twice(twice(twice(twice(n)))))))))))))))))))))))))))))))))))))))))))))))))) from counts;
