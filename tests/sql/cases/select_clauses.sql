CREATE TABLE t (id int PRIMARY KEY, g text, v int, day date, tags int[], document json);
INSERT INTO t VALUES (1, 'a', 5, '2024-01-01', '{1,2}', '{}'), (2, 'a', 7, '2024-01-02', '{2}', '[]'),
  (3, 'b', 5, '2024-01-05', '{}', NULL), (4, NULL, NULL, NULL, NULL, NULL), (5, 'b', 1, '2024-01-06', '{3,1}', '1');

-- Grouping.
SELECT g, count(*) FROM t GROUP BY g;
SELECT upper(g) AS u, sum(v) FROM t GROUP BY u;
SELECT v % 2 AS v, count(*) FROM t GROUP BY v;
SELECT v + 1, (v + 1) * 2, 'x' FROM t GROUP BY 1, 3;
SELECT g, v FROM t GROUP BY (g, v);
SELECT count(*) FROM t GROUP BY ();
SELECT 1 FROM t HAVING true;
SELECT id, g, document FROM t GROUP BY id;
SELECT g FROM (SELECT * FROM t) s GROUP BY id;
SELECT g, v FROM t GROUP BY g;
SELECT v FROM t GROUP BY v + 1;
SELECT g FROM t GROUP BY g HAVING v > 1;
SELECT g FROM t GROUP BY g ORDER BY v;
SELECT count(*) FROM t GROUP BY 1;
SELECT g FROM t GROUP BY 2;
SELECT g FROM t GROUP BY 'g';
SELECT 1 FROM t GROUP BY document;
SELECT 1 FROM t WHERE count(*) > 1;
SELECT max(count(*)) FROM t;
SELECT g, (SELECT count(*) FROM t u WHERE u.g = t.g) FROM t GROUP BY g;
SELECT g, (SELECT t.v) FROM t GROUP BY g;
SELECT g, (SELECT max(t.v)) FROM t GROUP BY g;
SELECT g, sum((SELECT u.id FROM t u WHERE u.id = t.v)) FROM t GROUP BY g;
SELECT (SELECT t.v % 2) AS parity, count(*) FROM t GROUP BY 1;
SELECT v + 1 FROM t GROUP BY v + 1 HAVING v + 1 IN (SELECT id FROM t) OR count(*) IN (SELECT 2);
SELECT g FROM t GROUP BY g HAVING v IN (SELECT 1);
SELECT string_agg(g, ',' ORDER BY id DESC), count(DISTINCT v), sum(v) FILTER (WHERE id > 2), array_agg(DISTINCT g ORDER BY g) FROM t;
SELECT array_agg(DISTINCT g ORDER BY v) FROM t;
SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY v), mode() WITHIN GROUP (ORDER BY g) FROM t;
SELECT sum(v) FILTER (WHERE count(*) > 1) FROM t;
SELECT abs(DISTINCT v) FROM t;
SELECT count() FROM t;

-- Grouping sets.
-- let sets: ROLLUP (g, v) ; CUBE (g, v) ; g, ROLLUP (v) ; GROUPING SETS (g, v, g) ; GROUPING SETS ((), ROLLUP ((g, v)), ()) ; g, v
-- let rows: true ; id > 5
SELECT g, v + 1, GROUPING(g, v), count(*), sum(v) FILTER (WHERE id > 1), array_agg(id ORDER BY id) FROM t WHERE ${rows} GROUP BY ${sets};
SELECT upper(g), 'k', rank() OVER (ORDER BY sum(v)) FROM t GROUP BY ROLLUP (1, 2) HAVING GROUPING(upper(g)) = 0 ORDER BY 1, 2;
SELECT id, g FROM t GROUP BY ROLLUP (id);
SELECT GROUPING(v) FROM t GROUP BY ROLLUP (g);
SELECT 1 FROM t WHERE GROUPING(g) = 0 GROUP BY g;

-- Ordering and DISTINCT.
SELECT id, v AS g FROM t ORDER BY g DESC NULLS LAST, 1;
SELECT id FROM t ORDER BY v * -1, id USING >;
SELECT id AS x, v AS x FROM t ORDER BY x;
SELECT id, id FROM t ORDER BY id;
SELECT id AS x FROM t ORDER BY x + 1;
SELECT id FROM t ORDER BY 0;
SELECT id FROM t ORDER BY document;
SELECT g FROM t GROUP BY g ORDER BY sum(v), g;
SELECT id FROM t ORDER BY (SELECT -t.id);
SELECT DISTINCT g, v > 4, 'k' FROM t ORDER BY v > 4, g;
SELECT DISTINCT g FROM t ORDER BY v;
SELECT DISTINCT document FROM t;
SELECT DISTINCT count(*) FROM t GROUP BY g ORDER BY count(*);
SELECT DISTINCT ON (g) g, id FROM t ORDER BY g, v DESC;
SELECT DISTINCT ON (g, v) g, v FROM t;
SELECT DISTINCT ON (g) id FROM t ORDER BY v;
SELECT id FROM t ORDER BY id LIMIT 2.4 OFFSET (SELECT 1);
SELECT id FROM t ORDER BY id LIMIT ALL OFFSET NULL;
SELECT v FROM t ORDER BY v FETCH FIRST 2 ROWS WITH TIES;
SELECT v FROM t ORDER BY v LIMIT 2;
SELECT id FROM t LIMIT id;
SELECT id FROM t LIMIT true;
SELECT id FROM t LIMIT -1;
SELECT id, (SELECT count(*) FROM (SELECT FROM t u LIMIT t.id - 1) s) FROM t;

-- Windows.
SELECT id, rank() OVER w, sum(v) OVER (w ROWS 1 PRECEDING), count(*) OVER p, lag(v, 1, 0) OVER (p ORDER BY id DESC)
  FROM t WINDOW p AS (PARTITION BY g), w AS (p ORDER BY id);
SELECT g, sum(sum(v)) OVER (ORDER BY g), rank() OVER (ORDER BY count(*)) FROM t GROUP BY g;
SELECT id FROM t ORDER BY row_number() OVER (ORDER BY id DESC);
-- let direction: ASC ; DESC
SELECT id, count(*) OVER (ORDER BY v ${direction} RANGE BETWEEN 2 PRECEDING AND 1 FOLLOWING) FROM t;
SELECT id, count(*) OVER (ORDER BY day ${direction} RANGE '3 days' PRECEDING) FROM t;
SELECT id, count(*) OVER (ORDER BY v GROUPS BETWEEN CURRENT ROW AND 1 FOLLOWING EXCLUDE TIES) FROM t;
SELECT count(*) OVER (ORDER BY v RANGE -1 PRECEDING) FROM t;
SELECT count(*) OVER (ORDER BY g RANGE 1 PRECEDING) FROM t;
SELECT count(*) OVER (RANGE 1 PRECEDING) FROM t;
SELECT count(*) OVER (GROUPS 1 PRECEDING) FROM t;
SELECT count(*) OVER (ROWS id PRECEDING) FROM t;
SELECT count(*) OVER (ROWS UNBOUNDED FOLLOWING) FROM t;
SELECT count(*) OVER w FROM t;
SELECT count(*) OVER (w ORDER BY v) FROM t WINDOW w AS (ORDER BY id);
SELECT 1 FROM t WINDOW w AS (), w AS ();
SELECT rank() FROM t;
SELECT abs(v) OVER () FROM t;
SELECT count(DISTINCT v) OVER () FROM t;
SELECT sum(rank() OVER ()) FROM t;
SELECT sum(rank() OVER ()) OVER () FROM t;
SELECT 1 FROM t WHERE rank() OVER () = 1;
SELECT rank() OVER () FROM t GROUP BY 1;
SELECT sum(v) OVER () FROM t GROUP BY g;

-- Set-returning functions.
SELECT id, unnest(tags), generate_series(1, 2) FROM t;
SELECT generate_series(1, generate_series(1, 3));
SELECT unnest(tags) AS tag, count(*) FROM t GROUP BY 1 ORDER BY 1;
SELECT g, generate_series(1, count(*)) FROM t GROUP BY g;
SELECT DISTINCT unnest(tags) FROM t ORDER BY unnest(tags) LIMIT 2;
SELECT (pair).key, (pair).value FROM (SELECT jsonb_each('{"a": 1, "b": 2}') AS pair) s;
SELECT 1 FROM t WHERE unnest(tags) = 1;
SELECT coalesce(unnest(tags), 1) FROM t;
SELECT sum(unnest(tags)) FROM t;

-- VALUES and set operations.
VALUES (1, 'a'), (2.5, NULL) ORDER BY column1 DESC LIMIT 1;
VALUES (1), (2, 3);
VALUES (1), (true);
SELECT NULL UNION SELECT 1 UNION SELECT '2' UNION SELECT 2.5 ORDER BY 1;
SELECT 'a' UNION ALL SELECT 'b';
SELECT id, g FROM t EXCEPT SELECT v, g FROM t EXCEPT SELECT 2, 'a' INTERSECT SELECT 2, 'a' ORDER BY id DESC;
(SELECT id FROM t ORDER BY id LIMIT 1) UNION ALL (SELECT id FROM t ORDER BY id DESC LIMIT 1);
SELECT v, v FROM t INTERSECT ALL SELECT 5, v FROM t;
SELECT 1 UNION SELECT 1, 2;
SELECT 1 UNION SELECT true;
SELECT document FROM t UNION SELECT document FROM t;
SELECT id FROM t UNION SELECT 1 ORDER BY id + 1;
SELECT id FROM t UNION SELECT 1 ORDER BY v;
TABLE t;

-- WITH.
WITH p(n) AS (SELECT id, g FROM t), q AS MATERIALIZED (SELECT n + 1 AS n FROM p) SELECT * FROM p JOIN q USING (n);
WITH t AS (SELECT id FROM t WHERE id < 3) SELECT * FROM t, (WITH t AS (SELECT 9) SELECT * FROM t) s;
WITH p AS (SELECT * FROM q), q AS (SELECT 1) SELECT * FROM p;
WITH RECURSIVE p AS (SELECT * FROM q), q AS (SELECT 1 UNION SELECT 2) SELECT * FROM p;
WITH p AS (SELECT 1), p AS (SELECT 2) SELECT 1;
WITH p(x, y) AS (SELECT 1) SELECT 1;
SELECT id, (WITH p AS (SELECT t.id * 2 AS n) SELECT p.n + q.n FROM p, p q) FROM t;
WITH RECURSIVE r(n, s) AS (SELECT 1, 'x' UNION ALL SELECT n + 1, s || 'y' FROM r WHERE n < 4) SELECT * FROM r;
WITH RECURSIVE r(n) AS (SELECT 1 UNION SELECT 2 UNION SELECT v FROM r JOIN t ON id = n) SELECT * FROM r;
WITH RECURSIVE r(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r) SELECT * FROM r LIMIT 3;
-- let term: SELECT n + 0.5 FROM r ; SELECT max(n) FROM r ; SELECT r.n FROM r, r s ; SELECT (SELECT n FROM r) ; SELECT n FROM t LEFT JOIN r ON false ; SELECT n FROM r ORDER BY 1
WITH RECURSIVE r(n) AS (SELECT 1 UNION ${term}) SELECT * FROM r;
WITH RECURSIVE r(n) AS (SELECT n FROM r UNION SELECT 1) SELECT * FROM r;
WITH RECURSIVE r(n) AS (SELECT n FROM r) SELECT * FROM r;
WITH RECURSIVE p AS (SELECT * FROM q), q AS (SELECT * FROM p) SELECT 1;

-- Locking clauses.
SELECT id FROM t WHERE id = 1 FOR UPDATE OF t NOWAIT FOR SHARE;
SELECT * FROM (SELECT id + 1 AS n FROM t) s, generate_series(1, 1) WHERE n = 2 FOR NO KEY UPDATE SKIP LOCKED;
SELECT t.id FROM t LEFT JOIN t u ON u.id = t.v FOR KEY SHARE OF t;
SELECT t.id FROM t LEFT JOIN t u ON u.id = t.v FOR UPDATE;
SELECT id FROM t FOR UPDATE OF u;
SELECT count(*) FROM t FOR UPDATE;
SELECT * FROM (SELECT DISTINCT g FROM t) s FOR UPDATE;
SELECT id FROM t UNION SELECT 1 FOR UPDATE;
SELECT n % 3, percentile_disc(ARRAY[0, 0.01, NULL, 0.5, 1]) WITHIN GROUP (ORDER BY nullif(n % 7, 2) DESC), percentile_cont(ARRAY[0, 0.33, 1]) WITHIN GROUP (ORDER BY nullif(n, 5)) FILTER (WHERE n < 90), mode() WITHIN GROUP (ORDER BY nullif(n % 5, 0)) FROM generate_series(1, 100) AS n GROUP BY ROLLUP (n % 3) ORDER BY 1;
SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY nullif(n, n)), percentile_disc(NULL::float8) WITHIN GROUP (ORDER BY n), mode() WITHIN GROUP (ORDER BY nullif(n, n)) FROM generate_series(1, 3) AS n;
SELECT percentile_disc(0.5) WITHIN GROUP (ORDER BY 7), mode() WITHIN GROUP (ORDER BY 7), percentile_cont(0.5) WITHIN GROUP (ORDER BY 7) FROM generate_series(1, 4) AS n;

-- A key with a subquery matches its repetitions.
-- let repeated: (select -g / 2) ; (g in (select 1 union select 3))::int ; exists (select where g > 1)::int ; (select g % 2) * (select 3)
select ${repeated} + 1, count(*), sum(${repeated}) from generate_series(1, 5) g where ${repeated} < 9 group by ${repeated} having ${repeated} < 2 order by 1;
select distinct *, ${repeated} from generate_series(1, 5) g order by ${repeated}, g;
select distinct on (${repeated}) *, ${repeated} from generate_series(1, 5) g order by ${repeated}, g;
select distinct on (${repeated}) g from generate_series(1, 5) g order by ${repeated}, g;
select ${repeated} from generate_series(1, 5) g group by (select g / 7);
select (g, g) from generate_series(1, 2) g intersect select (g, g::numeric) from generate_series(1, 2) g;
select (g, g) from generate_series(1, 2) g union all select (g, g::numeric) from generate_series(1, 2) g;
select (1, 2.0) union select (2, 2);
