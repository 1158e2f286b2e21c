CREATE TABLE t (id int PRIMARY KEY, code varchar(4) UNIQUE, amount numeric(6,1) DEFAULT 2.25, is_open boolean DEFAULT true,
  doubled numeric GENERATED ALWAYS AS (amount * 2) STORED);
CREATE TABLE log (id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY, message text, shifted bigint GENERATED ALWAYS AS (id + 100) STORED);

INSERT INTO t VALUES (1) RETURNING *;
INSERT INTO t AS target (code, id, amount) VALUES ('b', 2, DEFAULT), (3, 3.4, '7') RETURNING target.*, amount + 1;
INSERT INTO t VALUES (4, 'd', 1, false, DEFAULT) RETURNING doubled;
INSERT INTO t (id, amount) SELECT id + 10, '4' FROM t WHERE id < 3 RETURNING *;
INSERT INTO t (id, code) VALUES (20, 'y'), (21, 'z') ORDER BY 1 LIMIT 1;
INSERT INTO t VALUES ((SELECT max(id) + 1 FROM t)) RETURNING id;
INSERT INTO t VALUES (5, 'e', 1, true, 2);
INSERT INTO t VALUES (5, 'e', 1, true, DEFAULT, 6);
INSERT INTO t (id, code) VALUES (5);
INSERT INTO t (id) SELECT 5, 6;
INSERT INTO t (id, id) VALUES (5, 5);
INSERT INTO t (missing) VALUES (5);
INSERT INTO t VALUES (5), (6, 'f');
INSERT INTO t VALUES (true);
INSERT INTO t VALUES ('x');
INSERT INTO t VALUES (id);
INSERT INTO t VALUES (5, 'too long');
INSERT INTO t VALUES (5) RETURNING count(*);
INSERT INTO t DEFAULT VALUES;

INSERT INTO log DEFAULT VALUES RETURNING *;
INSERT INTO log VALUES (DEFAULT, 'a'), (DEFAULT, 'b') RETURNING *;
INSERT INTO log VALUES (50, 'c');
INSERT INTO log OVERRIDING SYSTEM VALUE VALUES (50, 'c') RETURNING *;
INSERT INTO log OVERRIDING USER VALUE SELECT 60, 'd' RETURNING *;
UPDATE log SET id = 1;

UPDATE t SET amount = amount + 1, is_open = DEFAULT WHERE id = 4 RETURNING *;
UPDATE t u SET (code, amount) = ('q', DEFAULT) WHERE u.id = 3 RETURNING *;
UPDATE t SET (code, amount) = (SELECT message, id FROM log WHERE id = t.id + 1) WHERE id IN (1, 20) RETURNING *;
UPDATE t SET amount = l.id FROM log l WHERE l.id = t.id RETURNING *;
UPDATE t SET doubled = DEFAULT WHERE id = 1 RETURNING doubled;
UPDATE t SET doubled = 1;
UPDATE t SET amount = 1, amount = 2;
UPDATE t SET (code, amount) = ROW('q');
UPDATE t SET (code, amount) = (SELECT 'q');
UPDATE t SET amount = max(amount);
UPDATE t SET amount = true;
UPDATE t SET missing = 1;
UPDATE t SET amount = 1 FROM t;
UPDATE t SET amount = 1 FROM LATERAL (SELECT t.id) s;
UPDATE t u SET amount = t.amount;
DELETE FROM t u USING log WHERE u.id = log.id + 10 RETURNING u.id, log.message, (SELECT u.id + 1);

INSERT INTO t VALUES (1), (30) ON CONFLICT DO NOTHING RETURNING id;
INSERT INTO t VALUES (1, NULL, 9) ON CONFLICT (id) DO UPDATE SET amount = t.amount + excluded.doubled RETURNING *;
INSERT INTO t AS u VALUES (31, 'd') ON CONFLICT ON CONSTRAINT t_code_key DO UPDATE SET (amount, is_open) = (0, false) WHERE u.is_open RETURNING *;
INSERT INTO t VALUES (1) ON CONFLICT (id) DO UPDATE SET amount = amount + 1;
INSERT INTO t VALUES (1) ON CONFLICT (id) DO UPDATE SET amount = 1 RETURNING excluded.id;
INSERT INTO t VALUES (1) ON CONFLICT DO UPDATE SET amount = 1;
INSERT INTO t VALUES (1) ON CONFLICT (amount) DO NOTHING;
INSERT INTO t VALUES (1) ON CONFLICT (missing) DO NOTHING;
INSERT INTO t VALUES (1) ON CONFLICT ON CONSTRAINT missing DO NOTHING;
CREATE UNIQUE INDEX ON log (lower(message)) WHERE id < 50;
INSERT INTO log (message) VALUES ('A') ON CONFLICT (lower(message)) DO NOTHING;
INSERT INTO log (message) VALUES ('A') ON CONFLICT (lower(message)) WHERE id < 50 DO UPDATE SET message = excluded.message RETURNING *;

WITH removed AS (DELETE FROM t WHERE id = 30 RETURNING id) INSERT INTO log (message) SELECT id FROM removed RETURNING message;
WITH changed AS (UPDATE t SET amount = 3 WHERE id = 1) SELECT amount FROM t WHERE id = 1;
WITH changed AS (UPDATE t SET amount = 3) SELECT * FROM changed;
SELECT * FROM (WITH changed AS (DELETE FROM t RETURNING id) SELECT * FROM changed) s;

-- input: 40	x	1	t
-- input: 41	y	2	f
COPY t FROM STDIN WHERE is_open;
-- input: 42
COPY t (id) FROM STDIN;
COPY t (doubled) FROM STDIN;
COPY t (missing) TO STDOUT;
COPY (DELETE FROM t) TO STDOUT;
SELECT * FROM t;
SELECT * FROM log;

-- The literals of a conflict target are read in the session's time zone.
CREATE TABLE zoned_users (id int PRIMARY KEY, email text, deleted_at timestamptz);
SET TimeZone = 'Asia/Tokyo';
-- let zoned_target: (email, coalesce(deleted_at, '1970-01-01')) ; (email) WHERE deleted_at > '1970-01-01'
CREATE UNIQUE INDEX ON zoned_users ${zoned_target};
INSERT INTO zoned_users VALUES (1, 'a', '2020-01-01+00');
INSERT INTO zoned_users VALUES (2, 'a', '2020-01-01+00') ON CONFLICT ${zoned_target} DO NOTHING;
SET TimeZone = 'Australia/Sydney';
INSERT INTO zoned_users VALUES (2, 'a', '2020-01-01+00') ON CONFLICT ${zoned_target} DO NOTHING;
