CREATE TABLE accounts (id int PRIMARY KEY, balance numeric(12, 2), points int, name varchar(10));
INSERT INTO accounts VALUES (1, 100, 10, 'a');
-- let first: points ; balance ; points::int8
-- let second: points ; balance
-- parameters: [75]
UPDATE accounts SET points = ${first} * $1 / 100 + 3 RETURNING points, ${second} * $1;
-- parameters: [3]
UPDATE accounts SET points = $1 RETURNING points, $1 + 1;
-- parameters: [3]
UPDATE accounts SET balance = $1 RETURNING balance, ${second} * $1;
-- parameters: ["b", 1]
UPDATE accounts SET name = $1 WHERE id = $2 RETURNING name = $1, $2;
-- parameters: [2]
WITH changed AS (UPDATE accounts SET points = ${first} * $1 RETURNING (SELECT ${second} * $1)) TABLE changed;
-- parameters: [2]
SELECT count(*) FROM accounts GROUP BY id, ${first} * $1 ORDER BY ${second} * $1;
-- parameters: [2]
SELECT count(*) FROM accounts GROUP BY ${first} * $1 ORDER BY ${first} * $1;
-- parameters: [2]
SELECT points / $1, count(*) FROM accounts GROUP BY ROLLUP (points / $1) ORDER BY points / $1;
-- parameters: [2]
SELECT rank() OVER (ORDER BY ${first} * $1), ${second} * $1 FROM accounts;
-- parameters: [2]
SELECT rank() OVER (PARTITION BY ${first} * $1 ORDER BY ${second} * $1) FROM accounts;
-- parameters: [2]
SELECT rank() OVER (ORDER BY ${first} * $1), rank() OVER w FROM accounts WINDOW w AS (ORDER BY ${second} * $1);
-- parameters: [2]
SELECT sum(points) OVER (ROWS $1 PRECEDING), ${second} / $1 FROM accounts;
-- parameters: [2]
SELECT rank() OVER (ORDER BY sum(${first}) * $1) FROM accounts LIMIT $1;
-- parameters: [2, "x"]
SELECT $2, rank() OVER (ORDER BY balance * $1), repeat(name, $1) FROM accounts;
