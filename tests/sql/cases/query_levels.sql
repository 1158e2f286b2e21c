-- Which query level owns an aggregate, and which keys, fields and rows a clause sees.
CREATE TABLE payments (id int PRIMARY KEY, merchant int, amount int, tags text[]);
INSERT INTO payments VALUES (1, 10, 5, '{a,b}'), (2, 10, 7, '{}'), (3, 20, 9, '{c,d,e}'), (4, NULL, 1, NULL);
CREATE TABLE fees (merchant int, fee int);
INSERT INTO fees VALUES (10, 100), (20, 200);

-- Set-returning calls beside DISTINCT ON.
-- let call: unnest(tags) ; generate_series(1, id) ; generate_series(1, generate_series(1, 2)) + amount
-- unordered
SELECT DISTINCT ON (merchant) merchant, ${call} FROM payments ORDER BY merchant, id;
SELECT DISTINCT ON (merchant) merchant, ${call} AS item FROM payments ORDER BY merchant, item DESC;
SELECT DISTINCT ON (item) ${call} AS item, id FROM payments ORDER BY item, id;
SELECT DISTINCT ON (id) id, unnest(tags) FROM payments ORDER BY id LIMIT 3 OFFSET 1;
SELECT count(*) FROM (SELECT DISTINCT ON (id) id, ${call} FROM payments) unsorted;

-- Aggregates whose arguments have subqueries.
-- let aggregate: sum(p.amount + (SELECT 1)) ; sum((SELECT p.amount)) ; sum((SELECT 1))
-- let aggregate: count(*) FILTER (WHERE EXISTS (SELECT WHERE p.amount > 5))
-- let aggregate: max((SELECT fee FROM fees WHERE fees.merchant = p.merchant))
-- let aggregate: sum((SELECT count(*) FROM fees WHERE fees.merchant <= p.merchant))
-- let aggregate: bool_or(p.merchant IN (SELECT merchant FROM fees)) ; sum((SELECT max(p.amount)))
-- let aggregate: array_agg((SELECT p.id) ORDER BY (SELECT -p.amount)) ; sum((SELECT (SELECT p.id)))
-- let aggregate: sum((WITH w AS (SELECT p.id AS n) SELECT n FROM w)) ; sum(max(p.id))
SELECT ${aggregate} FROM payments p;
SELECT (SELECT ${aggregate}) FROM payments p;
SELECT merchant, (SELECT (SELECT ${aggregate})) FROM payments p GROUP BY merchant;
SELECT amount, (SELECT ${aggregate}) FROM payments p;
SELECT id FROM payments p WHERE (SELECT ${aggregate}) IS NOT NULL;
SELECT (SELECT sum(f.fee + (SELECT max(p.amount))) FROM fees f) FROM payments p;
SELECT id, (SELECT sum((SELECT f.fee + p.amount)) FROM fees f) FROM payments p;
WITH RECURSIVE a AS (SELECT (SELECT sum((SELECT fee FROM b))) FROM payments), b AS (SELECT fee FROM fees WHERE fee = 100) TABLE a;

-- Grouping sets.
-- let sets: p, ROLLUP (q) ; q, ROLLUP (p) ; CUBE (1, 2) ; GROUPING SETS (p, q) ; ROLLUP (q) ; merchant, ROLLUP (q)
SELECT merchant AS p, merchant AS q, merchant + 1, sum(amount) FROM payments GROUP BY ${sets};
-- let keys: id, ROLLUP (merchant) ; ROLLUP (id, merchant) ; GROUPING SETS ((id, merchant), (id))
SELECT id, merchant, amount, count(*) FROM payments GROUP BY ${keys};
SELECT id, amount, count(DISTINCT merchant) FROM payments GROUP BY ${keys} HAVING amount > 1;
SELECT (SELECT p.amount), merchant FROM payments p GROUP BY ${keys};
SELECT (SELECT grouping(p.id, p.merchant)), sum(amount) FROM payments p GROUP BY ${keys};
SELECT (SELECT grouping(p.merchant)) FROM payments p GROUP BY merchant;
SELECT (SELECT grouping(p.amount)) FROM payments p GROUP BY merchant;
SELECT merchant FROM payments p WHERE (SELECT grouping(p.merchant)) = 0 GROUP BY merchant;
-- expect: 0A000
SELECT (SELECT p.merchant) FROM payments p GROUP BY ROLLUP (merchant);

-- A recursive reference in a nested WITH query.
WITH RECURSIVE r(n) AS (SELECT 2 UNION ALL (WITH last AS (TABLE r) SELECT n * 2 FROM last WHERE n < 20)) TABLE r;
WITH RECURSIVE r(n) AS (SELECT 1 UNION (WITH a AS (TABLE r), b AS (SELECT n + 1 AS n FROM a) SELECT id FROM b JOIN payments ON id = n)) TABLE r;
WITH RECURSIVE r(n) AS (SELECT 1 UNION (WITH a AS (TABLE r) SELECT a.n FROM a, r)) TABLE r;
-- expect: 0A000
WITH RECURSIVE r(n) AS (SELECT 1 UNION (WITH a AS (TABLE r) SELECT id FROM payments WHERE id - 1 IN (TABLE a))) TABLE r;
-- expect: 0A000
WITH RECURSIVE r(n) AS (SELECT 1 UNION (WITH a AS (TABLE r) SELECT x.n FROM a x, a y)) TABLE r;

-- Whole rows.
CREATE VIEW fee_view AS TABLE fees;
-- let source: fees f(m) ; fee_view f(m) ; (TABLE fees) f(m) ; (fees JOIN fee_view USING (merchant, fee)) f(m)
SELECT to_json(f), to_jsonb(f.*), m FROM ${source};
SELECT v.* FROM ${source}, LATERAL (VALUES (f.*, 1), (0, f.*)) v;
SELECT v.* FROM fees f, LATERAL (VALUES (f.*), (1)) v;
CREATE VIEW fee_documents AS SELECT to_jsonb(f) AS document, f::text AS line, ROW(f.*)::text AS fields FROM fees f;
ALTER TABLE fees ADD COLUMN currency text DEFAULT 'EUR';
ALTER TABLE fees RENAME fee TO cents;
TABLE fee_documents;

CREATE TABLE notes (payment_id int, body text);
INSERT INTO notes VALUES (NULL, NULL), (1, NULL), (2, 'x');
-- let join: payments p LEFT JOIN notes n ; notes n RIGHT JOIN payments p ; payments p FULL JOIN (TABLE notes) n
-- let join: payments p LEFT JOIN (fees f LEFT JOIN notes n ON f.merchant = 10)
SELECT id, n::text, (n).body FROM ${join} ON id = coalesce(payment_id, 3);
SELECT count(n), count(p) FROM ${join} ON id = coalesce(payment_id, 3) GROUP BY n;
SELECT n IN (n), n NOT IN (n, n), n BETWEEN n AND n, CASE n WHEN n THEN 1 END, nullif(n, n)::text FROM notes n;
SELECT (n).renamed FROM notes n(renamed);
SELECT (n).payment_id FROM notes n(renamed);
-- expect: 0A000
SELECT (SELECT n FROM notes n WHERE payment_id = 2).body;

-- Keys that repeat an output.
-- let repeated: (SELECT body FROM notes WHERE payment_id = id) ; 1 + (SELECT merchant) ; id IN (SELECT payment_id FROM notes)
SELECT count(*), ${repeated} FROM payments GROUP BY ${repeated};
SELECT DISTINCT ${repeated} FROM payments ORDER BY ${repeated};
SELECT DISTINCT ON ((SELECT merchant)) (SELECT merchant), id FROM payments ORDER BY (SELECT merchant), id;
SELECT a = b FROM (SELECT gen_random_uuid() a, gen_random_uuid() b FROM payments ORDER BY 1) s;
SELECT a = b FROM (SELECT DISTINCT gen_random_uuid() a, gen_random_uuid() b) s;
SELECT array_agg(gen_random_uuid()) = array_agg(gen_random_uuid()) FROM payments;
SELECT array_agg(gen_random_uuid()) OVER () = array_agg(gen_random_uuid()) OVER () FROM payments;
SELECT percentile_disc(amount / 10.0) WITHIN GROUP (ORDER BY id) FROM payments;
SELECT percentile_disc(merchant / 20.0) WITHIN GROUP (ORDER BY id) FROM payments GROUP BY merchant;
SELECT percentile_disc(merchant / 20.0) WITHIN GROUP (ORDER BY id) FROM payments GROUP BY ROLLUP (merchant);

-- RANGE frames at the limits of their types.
-- let direction: ASC ; DESC NULLS LAST
-- let side: PRECEDING ; FOLLOWING
-- let type: float4 ; float8 ; numeric
-- let offset: 'inf' ; 1.5 ; 'NaN' ; -1
SELECT x, count(*) OVER (ORDER BY x ${direction} RANGE BETWEEN ${offset} ${side} AND 'inf' ${side}) FROM unnest('{-inf,1,2,inf,NaN,NULL}'::${type}[]) x;
-- let distance: 1 ; 9223372036854775807
SELECT x, count(*) OVER (ORDER BY x ${direction} RANGE BETWEEN ${distance} ${side} AND ${distance} ${side}) FROM unnest('{-9223372036854775808,-1,0,9223372036854775806,9223372036854775807,NULL}'::int8[]) x;
SELECT x, count(*) OVER (ORDER BY x ${direction} RANGE BETWEEN '2 hours' ${side} AND '3 hours' ${side}) FROM unnest('{00:30,03:00,21:00,23:30}'::time[]) x;
SELECT x, count(*) OVER (ORDER BY x RANGE BETWEEN 1e308 PRECEDING AND 1e308 FOLLOWING) FROM unnest('{-1e308,0,1e308}'::float8[]) x;

-- A key may not have an aggregate of its level in a subquery. Equal volatile keys are separate.
-- let aggregate_key: (SELECT max(x)) ; 1 + (SELECT (SELECT max(x))) ; EXISTS (SELECT max(x)) ; (SELECT max(y + x) FROM generate_series(1, 2) y)
SELECT ${aggregate_key}, count(*) FROM generate_series(1, 2) x GROUP BY 1;
SELECT max(x) IN (SELECT 1) FROM generate_series(1, 2) x GROUP BY 1;
SELECT count(*) FROM (SELECT random() AS x, random() AS y FROM generate_series(1, 2) GROUP BY 1, 2) drawn WHERE x = y;
-- GROUPING reads the first equal key of GROUP BY, and a direct argument is NULL outside its grouping sets.
CREATE TABLE fractions (id int PRIMARY KEY, fraction float8, amount int);
INSERT INTO fractions SELECT g, g % 3 / 2.0, g * g FROM generate_series(1, 12) g;
-- let sets: ROLLUP (p, q) ; ROLLUP (q, p) ; CUBE (p, q) ; GROUPING SETS (q, p, ()) ; p, ROLLUP (q)
SELECT fraction AS p, fraction AS q, GROUPING(fraction), count(*) FROM fractions GROUP BY ${sets};
SELECT fraction + 1 AS p, fraction + 1 AS q FROM fractions GROUP BY ${sets} HAVING GROUPING(fraction + 1) = 0;
SELECT fraction, percentile_disc(fraction) WITHIN GROUP (ORDER BY amount) FROM fractions GROUP BY ROLLUP (fraction);
SELECT fraction, id % 2, percentile_cont(coalesce(fraction, 0.25)) WITHIN GROUP (ORDER BY amount + fraction), sum(fraction) FROM fractions GROUP BY CUBE (fraction, id % 2);
SELECT percentile_cont(coalesce(fraction, 0.25)) WITHIN GROUP (ORDER BY amount) FROM fractions WHERE id < 0 GROUP BY ROLLUP (fraction);
-- A field of a whole row in a view follows its column.
CREATE VIEW row_fields AS SELECT (x).id, (x).amount, (y).id AS other_id FROM (SELECT f AS x, g AS y FROM fractions f LEFT JOIN fractions g ON g.id = f.id + 6) s;
TABLE row_fields;
ALTER TABLE fractions RENAME amount TO total;
TABLE row_fields;
ALTER TABLE fractions RENAME id TO amount;
ALTER TABLE fractions RENAME total TO id;
TABLE row_fields;
CREATE VIEW aliased_fields AS SELECT (x).a, (x).id FROM (SELECT r AS x FROM (SELECT id AS a, amount AS id FROM fractions) r) s;
TABLE aliased_fields;
