-- An uncorrelated subquery raises its error only if a row needs its value.
CREATE TABLE t (id int PRIMARY KEY, n int);
CREATE TABLE empty_table (id int PRIMARY KEY, n int);
INSERT INTO t VALUES (1, 0), (2, 1);
SELECT (SELECT n FROM t) FROM empty_table;
SELECT (SELECT n FROM t) FROM t;
SELECT (SELECT n FROM t) FROM t WHERE n < 0;
SELECT id FROM empty_table WHERE n = (SELECT n FROM t);
SELECT id FROM t WHERE n = (SELECT n FROM t);
SELECT id FROM t WHERE id = (SELECT n FROM t);
SELECT id FROM t WHERE n >= 0 OR n = (SELECT n FROM t) ORDER BY id;
SELECT sum(n + (SELECT max(1 / n) FROM t)) FROM empty_table;
SELECT sum(n + (SELECT max(1 / n) FROM t)) FROM t;
SELECT id FROM t LIMIT (SELECT n FROM t);
UPDATE t SET n = (SELECT n FROM t) WHERE id = 3;
UPDATE t SET n = (SELECT n FROM t) WHERE id = 2;
DELETE FROM t WHERE id = (SELECT n FROM t);
INSERT INTO t VALUES (3, (SELECT n FROM t));
INSERT INTO t VALUES (3, 3) ON CONFLICT (id) DO UPDATE SET n = (SELECT n FROM t);
INSERT INTO t VALUES (3, 3) ON CONFLICT (id) DO UPDATE SET n = (SELECT n FROM t);
SELECT * FROM t ORDER BY id;
-- A subquery with effects runs only if a row needs its value, and then once. Each line shows its draws.
CREATE SEQUENCE draws;
SELECT nextval('draws');
CREATE TABLE u (id int PRIMARY KEY, n int);
INSERT INTO u SELECT g, g - 1 FROM generate_series(1, 8) g;
-- let effect: (SELECT nextval('draws')) ; (SELECT (SELECT nextval('draws')) + 1) ; (SELECT nextval('draws') FROM u WHERE id = 1)
-- let effect: (EXISTS (SELECT FROM u WHERE id = 1 AND nextval('draws') > 0))::int ; (1 IN (SELECT nextval('draws')))::int
-- let effect: (n IN (SELECT nextval('draws')))::int ; (SELECT nextval('draws') + 0 * v.n) ; cardinality(ARRAY(SELECT nextval('draws')))
-- let effect: (WITH w AS (SELECT nextval('draws') AS d) SELECT d FROM w)
-- let limit: 6 ; 8
-- let draws: SELECT currval('draws')
SELECT count(CASE WHEN id > ${limit} THEN ${effect} END) FROM u v; ${draws};
SELECT count(*) FROM u v WHERE id <= ${limit} OR ${effect} >= 0; ${draws};
SELECT count(id > ${limit} AND ${effect} >= 0) FROM u v; ${draws};
SELECT count(${effect}) FROM u v WHERE n >= ${limit}; ${draws};
SELECT count(*) FROM u v WHERE n >= ${limit} AND n > -${effect}; ${draws};
SELECT count(CASE WHEN id + random() * 0 > ${limit} THEN ${effect} END) FROM u v; ${draws};
SELECT count(CASE (id + 0 + 0 + 0 + 0) * 1 WHEN ${limit} + 1 THEN ${effect} WHEN 0 THEN 0 END) FROM u v; ${draws};
UPDATE u v SET n = n + 0 * coalesce(nullif(id, ${limit} + 1), ${effect}); ${draws};
INSERT INTO u AS v VALUES (${limit} + 1, 0) ON CONFLICT (id) DO UPDATE SET n = v.n + 0 * (SELECT nextval('draws')); DELETE FROM u WHERE id = 9; ${draws};
UPDATE u v SET n = n WHERE id = ${limit} + 1 RETURNING 0 * ${effect}; ${draws};
SELECT id FROM u WHERE id = (SELECT 1 + 0 * nextval('draws')); ${draws};
SELECT id FROM u ORDER BY 1 LIMIT (SELECT 1 + 0 * nextval('draws')); ${draws};
SELECT 0 * (SELECT nextval('draws')) + n % 2 AS k, count(*), sum(count(*)) OVER () FROM u GROUP BY 1; ${draws};
SELECT count(*) FROM u a LEFT JOIN u b ON a.n = b.n + 0 * (SELECT nextval('draws')); ${draws};
UPDATE u SET n = (SELECT n FROM u WHERE id = 2 FOR UPDATE) WHERE id = 2 RETURNING *;
UPDATE u SET n = n WHERE id = (SELECT id FROM u ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED) RETURNING *;
DELETE FROM u WHERE id > 8 AND n = (SELECT n FROM u FOR UPDATE);
-- Its first use follows the folding of parameters, which a projection, a filter and a join do after their first batch.
-- let late: CASE WHEN g = 3000 THEN (SELECT 1 + 0 * nextval('draws')) END ; CASE WHEN g = 3000 THEN (SELECT id FROM u WHERE id = 1 FOR UPDATE) END
SELECT count(x) FROM (SELECT ${late} AS x FROM generate_series(1, 3000) g OFFSET 0) s;
SELECT g FROM generate_series(1, 3000) g WHERE ${late} = 1;
SELECT count(b.h) FROM generate_series(1, 3000) g LEFT JOIN generate_series(1, 2) b(h) ON h <= ${late};
-- Each of these fails for the row with n = 0, or for all rows.
-- let failure: (SELECT 1 / v.n) ; (SELECT w.id FROM u w WHERE w.n * v.n = 0) ; (SELECT w.id / w.n FROM u w WHERE w.id = v.id)
-- let failure: (EXISTS (SELECT FROM u w WHERE w.id = v.id AND w.id / v.n > 0))::int ; (id IN (SELECT w.id / w.n FROM u w WHERE w.id = v.id))::int
-- let failure: (id IN (SELECT id / n FROM u))::int ; (SELECT id + 0 * random() FROM u) ; current_setting('missing.name')::int
-- let minimum: 0 ; 1 ; 8
SELECT id, n < ${minimum} OR ${failure} > 0 FROM u v;
SELECT id, n >= ${minimum} AND ${failure} > 0 FROM u v;
SELECT id FROM u v WHERE n < ${minimum} OR ${failure} > 0;
SELECT id, CASE WHEN n + random() * 0 >= ${minimum} THEN ${failure} END FROM u v;
SELECT id, CASE WHEN n >= ${minimum} THEN ${failure} BETWEEN 0 AND 1 END FROM u v;
SELECT id, CASE (n + 0 + 0 + 0 + 0) * 1 WHEN ${minimum} THEN ${failure} WHEN 9 THEN 0 END FROM u v;
-- A subquery that runs on first use keeps its value between fetches, and sees none of its statement's writes.
BEGIN ISOLATION LEVEL READ COMMITTED;
DECLARE late CURSOR FOR SELECT id, CASE WHEN id > 0 THEN (SELECT nextval('draws')) END FROM u ORDER BY id;
FETCH 2 FROM late;
SELECT nextval('draws');
FETCH 2 FROM late;
UPDATE u SET n = n + 1 RETURNING id, (SELECT sum(n) + 0 * nextval('draws') FROM u);
WITH added AS (INSERT INTO u VALUES (20, (SELECT nextval('draws'))), (21, (SELECT nextval('draws'))) RETURNING n) SELECT n, (SELECT max(n) + nextval('draws') FROM added) FROM added;
COMMIT;
CREATE TABLE drawn AS SELECT id, (SELECT nextval('draws')) AS draw FROM u;
SELECT DISTINCT draw, (SELECT currval('draws')) FROM drawn;
WITH RECURSIVE r(n) AS (SELECT 0::bigint UNION ALL SELECT n + (SELECT nextval('draws')) FROM r WHERE n = 0) TABLE r;
SELECT count(*), sum(x) FROM u, LATERAL generate_series(1, (SELECT 2 + 0 * nextval('draws'))) x;
SELECT id FROM u WHERE n IN (SELECT n FROM u WHERE n + 0 > (SELECT 0 * nextval('draws'))) ORDER BY id + (SELECT 0 * nextval('draws'));
SELECT currval('draws');
