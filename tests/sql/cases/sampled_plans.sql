-- These conditions match a few rows or most rows, so statistics choose an index or a table scan.
CREATE TABLE orders (id int PRIMARY KEY, deleted_at int, paid_at int, region int, code text);
CREATE INDEX ON orders (deleted_at);
CREATE INDEX ON orders (paid_at DESC);
CREATE INDEX ON orders (region);
CREATE INDEX ON orders (code);
INSERT INTO orders SELECT g, CASE WHEN g < 4 THEN g END, CASE WHEN g > 3 THEN g END, g / 8000, 'c' || g FROM generate_series(1, 9000) g;

-- let condition: deleted_at IS NULL ; paid_at IS NULL ; paid_at < 9 OR paid_at > 8990 ; paid_at < 9 OR paid_at > 20 ; id < 5 OR id > 50
SELECT count(*), sum(id) FROM orders WHERE ${condition};
SELECT id FROM orders WHERE (${condition}) AND id % 700 = 1;
-- let order: region ; region DESC ; paid_at
SELECT id FROM orders ORDER BY ${order}, code DESC LIMIT 3;
PREPARE count_codes(text) AS SELECT count(*), min(id) FROM orders WHERE code LIKE $1;
-- let pattern: 'c42%' ; 'c%' ; '%42' ; NULL
EXECUTE count_codes(${pattern});
PREPARE list_orders(text) AS SELECT id FROM orders ORDER BY CASE WHEN $1 = 'up' THEN paid_at END, CASE WHEN $1 = 'down' THEN paid_at END DESC, id LIMIT 5;
-- let direction: 'up' ; 'down' ; NULL ; 'up'
EXECUTE list_orders(${direction});
ALTER TABLE orders ADD is_held boolean;
UPDATE orders SET is_held = id % 3 = 0 WHERE id % 500 = 0;
CREATE INDEX ON orders (is_held);
ANALYZE orders;
-- let flag: is_held ; NOT is_held ; is_held IS TRUE ; is_held IS FALSE ; is_held IS NOT TRUE ; is_held IS NOT NULL
SELECT count(*), sum(id) FROM orders WHERE ${flag};
-- A left join can be omitted only if it repeats no row.
-- let match: b.id = a.paid_at ; b.id IN (a.id, 1) ; b.id = a.id OR b.id = 1 ; b.deleted_at = a.id % 2
SELECT count(*), sum(a.id) FROM orders a LEFT JOIN orders b ON ${match} WHERE a.id < 20;
SELECT id FROM orders a WHERE EXISTS (SELECT FROM orders b WHERE b.paid_at = a.id AND b.region = 1) ORDER BY id LIMIT 3;
SELECT n, (SELECT max(paid_at) FROM orders WHERE region = n) FROM generate_series(0, 9) n;
CREATE TABLE labels (id int PRIMARY KEY, label text);
CREATE INDEX ON labels (label);
INSERT INTO labels SELECT g, 'a' || chr(g) || 'b' FROM unnest('{127,128,2047,55295,57344,65535,1114111}'::int[]) g UNION ALL SELECT 0, chr(1114111) || 'b';
PREPARE find_labels(text) AS SELECT id FROM labels WHERE label LIKE $1;
-- let prefix: 'a' || chr(127) ; 'a' || chr(2047) ; 'a' || chr(55295) ; 'a' || chr(65535) ; 'a' || chr(1114111) ; chr(1114111) ; ''
EXECUTE find_labels(${prefix} || '%');
SELECT id FROM labels WHERE label LIKE ${prefix} || left(current_user, 0) || '%';

-- Sampling leaves a transaction intact, also in a cursor and in a routine.
-- let isolation: READ COMMITTED ; REPEATABLE READ ; SERIALIZABLE
BEGIN ISOLATION LEVEL ${isolation}; UPDATE orders SET region = region + 1 WHERE id = 7; SELECT sum(region) FROM orders WHERE deleted_at IS NULL; DELETE FROM orders WHERE id = 8; COMMIT; SELECT sum(region) FROM orders WHERE deleted_at IS NULL;
BEGIN;
DECLARE live_orders CURSOR FOR SELECT id FROM orders WHERE deleted_at IS NULL ORDER BY code;
DELETE FROM orders WHERE id = 10;
FETCH 3 FROM live_orders;
SELECT count(*) FROM orders WHERE deleted_at IS NULL;
COMMIT;
CREATE FUNCTION close_order(order_id int) RETURNS bigint LANGUAGE plpgsql AS $$ DECLARE open_count bigint; BEGIN UPDATE orders SET deleted_at = 1 WHERE id = order_id; SELECT count(*) INTO open_count FROM orders WHERE deleted_at IS NULL; UPDATE orders SET region = open_count WHERE id = order_id; RETURN open_count; END $$;
SELECT close_order(20), close_order(21);
SELECT region FROM orders WHERE id IN (20, 21);
-- let bound: 0 ; 1 ; 2 ; 3 ; NULL
-- let rank_order: region ; region DESC ; deleted_at ; deleted_at DESC, region
SELECT n, count(*), max(total) FROM (SELECT dense_rank() OVER w AS n, sum(id) OVER w AS total FROM orders WINDOW w AS (ORDER BY ${rank_order})) r WHERE n <= ${bound} GROUP BY 1;
-- An outer row has no candidate, a few, or more than a batch tries. Its match is the first, the last or none of them.
-- let existence: EXISTS ; NOT EXISTS
-- let candidates: b.region = a.id - 1 ; b.paid_at BETWEEN a.id AND 3 * a.id - 9
-- let last_test: c.paid_at > 0 ; c.paid_at IN (20, 7999) ; c.paid_at = 9000 ; c.code = ''
SELECT id FROM orders a WHERE id < 30 AND ${existence} (SELECT FROM orders b JOIN orders c ON c.id = b.paid_at WHERE ${candidates} AND ${last_test});
-- The limit on the candidates applies to the first two of three tables.
SELECT id FROM orders a WHERE id < 30 AND ${existence} (SELECT FROM orders b JOIN orders c ON c.paid_at BETWEEN 10 * b.id AND 11 * b.id JOIN orders d ON d.id = c.paid_at WHERE b.paid_at BETWEEN a.id AND 3 * a.id AND d.code = 'c' || 33 * a.id - a.id % 2 * 9000) ORDER BY id LIMIT 9;
-- A page merges the entries of a global index, which include NULLs.
CREATE UNIQUE INDEX ON orders (deleted_at DESC, code);
-- let entry_order: deleted_at DESC, code ; deleted_at, code DESC ; deleted_at, id ; deleted_at DESC NULLS LAST, code
-- let entry_filter: true ; id % 3 = 0 ; deleted_at IN (1, 2, 3)
SELECT id FROM orders WHERE ${entry_filter} ORDER BY ${entry_order} LIMIT 6 OFFSET 1;
SELECT a.id, b.id FROM orders a JOIN orders b ON b.id = a.id + 1 OR b.paid_at = a.id + a.id % 2 WHERE a.id < 12;
