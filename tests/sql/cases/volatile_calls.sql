-- How often, and in which order, calls with side effects are evaluated.
CREATE TABLE accounts (id int PRIMARY KEY, region int, code bigint);
INSERT INTO accounts SELECT i, i % 2, 0 FROM generate_series(1, 20) i;
CREATE SEQUENCE numbers;

-- A correlated subquery runs for each row, also for equal outer values.
SELECT count(DISTINCT (SELECT nextval('numbers') + 0 * region)) FROM accounts;
SELECT count(DISTINCT (SELECT max(nextval('numbers')) + 0 * region FROM generate_series(1, 3))) FROM accounts;
SELECT count(DISTINCT (WITH drawn AS (SELECT nextval('numbers') + 0 * region AS n)
                       SELECT a.n FROM drawn a JOIN drawn b USING (n))) FROM accounts;
SELECT count(DISTINCT n) FROM accounts, LATERAL (SELECT gen_random_uuid() AS n WHERE region >= 0) drawn;

-- A subquery that reads only the outermost query runs once for each of its rows.
SELECT max((SELECT count(DISTINCT (SELECT nextval('numbers') + 0 * a.region) + 0 * b.id) FROM accounts b)),
       count(DISTINCT (SELECT max((SELECT nextval('numbers') + 0 * a.region) + 0 * b.id) FROM accounts b))
FROM accounts a;

-- An uncorrelated subquery runs at most once.
-- let size: 0 ; 1 ; 3 ; 20
SELECT setval('numbers', 1);
SELECT id, (SELECT nextval('numbers')) FROM accounts WHERE id <= ${size};
SELECT id, coalesce(nullif(region, 1), (SELECT nextval('numbers'))) FROM accounts WHERE id <= ${size};
SELECT id FROM accounts WHERE id = (SELECT nextval('numbers'));
SELECT id FROM accounts WHERE id IN (SELECT nextval('numbers') FROM generate_series(1, 3));
SELECT id FROM accounts ORDER BY id LIMIT (SELECT nextval('numbers'));
UPDATE accounts SET code = (SELECT nextval('numbers')) WHERE id <= ${size} RETURNING id, code;
UPDATE accounts SET code = (SELECT nextval('numbers')) WHERE id = ${size} RETURNING id, code;
INSERT INTO accounts VALUES (1), (2), (21) ON CONFLICT (id) DO UPDATE SET code = (SELECT nextval('numbers')) RETURNING id, code;
DELETE FROM accounts WHERE id = 21 AND (SELECT nextval('numbers')) > 0;
SELECT count(*) FROM accounts a FULL JOIN accounts b ON a.id = b.id AND a.id + b.id < (SELECT nextval('numbers'));
SELECT count(*) FROM accounts a LEFT JOIN accounts b ON a.id + b.id < (SELECT nextval('numbers'));
SELECT CASE WHEN 1 = 2 THEN (SELECT nextval('numbers')) END, true OR (SELECT nextval('numbers')) > 0;
SELECT count(*) FROM accounts WHERE id > 0 OR (SELECT nextval('numbers')) > 0;
VALUES ((SELECT nextval('numbers'))), ((SELECT nextval('numbers')));
SELECT currval('numbers');

-- One side of a join has the same rows for each row of the other.
SELECT count(DISTINCT token) FROM accounts a
LEFT JOIN (SELECT i, gen_random_uuid() AS token FROM generate_series(0, 1) i) tokens
  ON i = a.region AND EXISTS (SELECT FROM accounts b WHERE b.id + 1 >= a.id + i);

-- A call sees the effects of the calls of its own row.
CREATE TABLE entries (earlier_id bigint, id serial PRIMARY KEY, own_id bigint, doubled bigint GENERATED ALWAYS AS (own_id * 2) STORED);
INSERT INTO entries (own_id) VALUES (lastval());
INSERT INTO entries (own_id, earlier_id) VALUES (currval('entries_id_seq'), currval('entries_id_seq'));
INSERT INTO entries (own_id) VALUES (lastval()), (lastval());
INSERT INTO entries VALUES (lastval(), DEFAULT, lastval(), DEFAULT), (lastval(), DEFAULT, lastval(), DEFAULT);
INSERT INTO entries VALUES (0, DEFAULT, nextval('numbers'), DEFAULT);
INSERT INTO entries (own_id) SELECT currval('entries_id_seq') FROM generate_series(1, 3) RETURNING id, lastval();
SELECT * FROM entries;
SELECT n, currval('numbers') FROM (SELECT nextval('numbers') AS n FROM generate_series(1, 3)) drawn;
SELECT v, current_setting('app.step') FROM (SELECT set_config('app.step', i::text, false) AS v FROM generate_series(1, 3) i) steps;

-- A cursor evaluates only the rows that it passes.
BEGIN;
DECLARE drawn CURSOR FOR SELECT i FROM generate_series(1, 100) i WHERE nextval('numbers') % 2 = 0;
FETCH 2 FROM drawn;
SELECT currval('numbers');
MOVE 3 FROM drawn;
SELECT currval('numbers');
COMMIT;

-- A FILTER clause protects the arguments.
SELECT sum((SELECT id / region)) FILTER (WHERE region > 0) FROM accounts;
SELECT sum(id / region) FILTER (WHERE region > 0 AND random() < 2) OVER () FROM accounts;
SELECT 1, 1 + count(*), grouping(region) FROM accounts GROUP BY ROLLUP (1, region) HAVING count(*) > 1;
SELECT 'all', count(*) FROM accounts GROUP BY ROLLUP (1) ORDER BY 1;

-- The rows that OFFSET skips evaluate volatile outputs too.
CREATE SEQUENCE skipped_numbers;
CREATE TABLE skipped_rows AS SELECT generate_series(1, 9) AS id;
-- let row_range: OFFSET 3 ; OFFSET 3 LIMIT 2 ; OFFSET 20 ; OFFSET NULL LIMIT 2 ; OFFSET 2 LIMIT NULL ; OFFSET 1 LIMIT 9223372036854775807
-- let row_range: OFFSET -1 LIMIT 2 ; OFFSET 1 LIMIT -2 ; OFFSET (SELECT 2) LIMIT (SELECT 1) ; OFFSET 2 LIMIT 0
SELECT id, nextval('skipped_numbers') FROM skipped_rows ORDER BY -id ${row_range};
SELECT nextval('skipped_numbers');
SELECT id, nextval('skipped_numbers') FROM skipped_rows ORDER BY -id OFFSET 2 FETCH FIRST 2 ROWS WITH TIES;

-- A volatile subquery runs although it is not read, and in each step of a recursion.
ALTER SEQUENCE skipped_numbers RESTART;
SELECT count(*) FROM (SELECT (SELECT nextval('skipped_numbers') WHERE id > 0) FROM skipped_rows) drawn;
WITH RECURSIVE steps (step, number) AS (SELECT 1, 0::bigint UNION ALL SELECT step + 1, drawn.number
  FROM steps, (SELECT nextval('skipped_numbers') AS number) drawn WHERE step < 5) TABLE steps;
-- expect: 0A000
SELECT count(*) OVER (ORDER BY nextval('skipped_numbers') RANGE 1 PRECEDING) FROM skipped_rows;
