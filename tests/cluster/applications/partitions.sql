CREATE SCHEMA monthly;
SET search_path = monthly;
CREATE TABLE accounts (id int PRIMARY KEY);
CREATE TABLE entries (id bigserial, account int REFERENCES accounts, posted_at timestamptz, reference text, amount int CHECK (amount <> 0),
                      PRIMARY KEY (account, posted_at, id), UNIQUE (reference, posted_at)) PARTITION BY RANGE (posted_at);
CREATE INDEX by_amount ON entries (amount);
CREATE TABLE january PARTITION OF entries FOR VALUES FROM (MINVALUE) TO ('2026-02-01Z');
CREATE TABLE february PARTITION OF entries FOR VALUES FROM ('2026-02-01Z') TO ('2026-03-01Z');
CREATE TABLE archive PARTITION OF entries DEFAULT;
CREATE FUNCTION double_amount() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.amount := 2 * NEW.amount; RETURN NEW; END $$;
CREATE TRIGGER double_amount BEFORE INSERT ON entries FOR EACH ROW EXECUTE FUNCTION double_amount();
INSERT INTO accounts SELECT generate_series(0, 9);
INSERT INTO entries (account, posted_at, reference, amount)
SELECT i % 10, timestamptz '2026-01-01Z' + i * interval '1 day', i, i FROM generate_series(1, 90) i;
-- checks
INSERT INTO monthly.entries VALUES (0, 1, '2026-02-05Z', 'new', 7)
INSERT INTO monthly.entries VALUES (0, 2, '2026-02-05Z', 'new', 7)
INSERT INTO monthly.february VALUES (0, 99, '2026-02-05Z', 'orphan', 7)
UPDATE monthly.february SET posted_at = '2026-03-05Z'
INSERT INTO monthly.archive VALUES (0, 1, '2026-03-05Z', 'zero', 0)
SELECT count(*), sum(amount) FROM monthly.february
SELECT id FROM monthly.entries WHERE amount IN (14, 80, 160)
SELECT inhrelid::regclass::text, inhparent::regclass::text FROM pg_inherits
DROP TABLE monthly.january
SELECT count(*), sum(amount) FROM monthly.entries
