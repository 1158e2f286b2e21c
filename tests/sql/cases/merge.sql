CREATE TABLE accounts (id int PRIMARY KEY, removed int, balance int NOT NULL DEFAULT 7 CHECK (balance >= 0), code text UNIQUE, doubled int GENERATED ALWAYS AS (balance * 2) STORED);
ALTER TABLE accounts DROP COLUMN removed;
CREATE TABLE changes (id int, amount int);
CREATE TABLE cards (id int PRIMARY KEY, account_id int REFERENCES accounts ON DELETE CASCADE ON UPDATE CASCADE);
INSERT INTO accounts SELECT n, 10 * n, 'c' || n FROM generate_series(1, 6) n;
INSERT INTO cards SELECT n, n FROM generate_series(1, 6) n;
INSERT INTO changes VALUES (1, 5), (2, -20), (3, 0), (8, 80), (9, -1), (NULL, 0);
CREATE FUNCTION run_and_undo(command text) RETURNS text LANGUAGE plpgsql AS $$ DECLARE row_count bigint; result text; BEGIN BEGIN EXECUTE command; GET DIAGNOSTICS row_count = ROW_COUNT; result := concat(row_count, (SELECT array_agg(a ORDER BY id) FROM accounts a), (SELECT array_agg(c ORDER BY id) FROM cards c)); RAISE SQLSTATE 'U0001'; EXCEPTION WHEN SQLSTATE 'U0001' THEN RETURN result; END; END $$;
-- let source: changes s ; (SELECT id, sum(amount)::int AS amount FROM changes GROUP BY id) s ; (VALUES (2, 3)) s (id, amount) ; (SELECT 12 AS id, 1 AS amount) s ; changes s LEFT JOIN cards c ON c.id = s.id + 4 ; (TABLE changes UNION ALL SELECT 3, 0) s ; (SELECT id + 3, balance FROM accounts) s (id, amount) ; unnest(ARRAY[1, 20], ARRAY[4, 5]) s (id, amount)
-- let condition: a.id = s.id ; a.code = 'c' || s.id ; a.id = s.id AND a.balance > 10 ; false
-- let clauses: WHEN MATCHED THEN UPDATE SET balance = balance + amount ; WHEN MATCHED THEN DELETE ; WHEN MATCHED THEN DO NOTHING ; WHEN NOT MATCHED AND amount > 0 THEN INSERT (id) VALUES (s.id + 100)
-- let clauses: WHEN MATCHED AND amount = 0 THEN DO NOTHING WHEN MATCHED AND balance + amount = 0 THEN DELETE WHEN NOT MATCHED AND amount > 0 THEN INSERT VALUES (s.id, amount, s::text) WHEN MATCHED THEN UPDATE SET id = a.id + 50, balance = DEFAULT, code = a::text
-- let clauses: WHEN MATCHED AND EXISTS (SELECT FROM cards WHERE account_id = a.id + 4) THEN UPDATE SET (balance, code) = (SELECT count(*), a.code || amount FROM cards WHERE id > s.id) WHEN NOT MATCHED AND s.id > 6 THEN INSERT VALUES (s.id, (SELECT max(id) + s.id FROM cards), DEFAULT)
SELECT run_and_undo($$MERGE INTO accounts a USING ${source} ON ${condition} ${clauses}$$);

-- let invalid: WHEN NOT MATCHED AND a.id = 1 THEN DO NOTHING ; WHEN NOT MATCHED THEN INSERT VALUES (a.id) ; WHEN NOT MATCHED THEN INSERT VALUES (balance) ; WHEN MATCHED THEN DELETE WHEN MATCHED THEN DO NOTHING ; WHEN MATCHED AND count(*) > 0 THEN DELETE ; WHEN MATCHED THEN UPDATE SET balance = id ; WHEN MATCHED THEN UPDATE SET doubled = 1 ; WHEN MATCHED THEN UPDATE SET balance = -1 ; WHEN MATCHED THEN UPDATE SET code = 'c6' ; WHEN NOT MATCHED THEN INSERT DEFAULT VALUES ; WHEN MATCHED AND 1 THEN DELETE
MERGE INTO accounts a USING changes s ON a.id = s.id ${invalid};
MERGE INTO accounts USING accounts ON true WHEN MATCHED THEN DELETE;
MERGE INTO accounts a USING (SELECT a.id) s ON true WHEN MATCHED THEN DELETE;
MERGE INTO accounts a USING (VALUES (1), (2)) s (n) ON a.id = 1 WHEN MATCHED AND n = 1 THEN UPDATE SET balance = 0 WHEN MATCHED THEN DELETE;
MERGE INTO accounts a USING (VALUES (1), (2)) s (n) ON a.id = 1 WHEN MATCHED AND n = 1 THEN UPDATE SET balance = 0;
WITH merged AS (MERGE INTO accounts USING changes ON true WHEN MATCHED THEN DELETE) SELECT 1;
WITH RECURSIVE s AS (SELECT 1) MERGE INTO accounts USING s ON false WHEN MATCHED THEN DELETE;
MERGE INTO accounts USING changes ON true WHEN MATCHED THEN DO NOTHING;
-- parameters: [30, 4]
MERGE INTO accounts USING (SELECT $1::int AS n) s ON id = n WHEN MATCHED THEN UPDATE SET balance = $2 WHEN NOT MATCHED THEN INSERT VALUES (n, $2);
WITH taken AS (DELETE FROM changes WHERE amount > 0 RETURNING *)
MERGE INTO accounts USING taken ON accounts.id = taken.id WHEN NOT MATCHED THEN INSERT VALUES (taken.*) WHEN MATCHED THEN UPDATE SET balance = amount;
TABLE accounts;

-- A table without a key, with equal rows, at READ COMMITTED.
BEGIN ISOLATION LEVEL READ COMMITTED;
INSERT INTO changes VALUES (3, 0), (NULL, NULL);
MERGE INTO changes c USING accounts a ON c.id = a.id OR (c.amount IS NULL AND a.id = 1) WHEN MATCHED THEN UPDATE SET amount = balance WHEN NOT MATCHED THEN INSERT VALUES (a.id, -1);
COMMIT;
TABLE changes;
BEGIN READ ONLY;
MERGE INTO changes USING accounts ON false WHEN MATCHED THEN DELETE;
ROLLBACK;

CREATE TABLE entries (id int GENERATED ALWAYS AS IDENTITY, day int) PARTITION BY RANGE (day);
CREATE TABLE early_entries PARTITION OF entries FOR VALUES FROM (0) TO (10);
CREATE TABLE late_entries PARTITION OF entries FOR VALUES FROM (10) TO (99);
-- let count: 3 ; 5
MERGE INTO entries USING generate_series(1, ${count}) n ON id = n WHEN MATCHED THEN UPDATE SET day = day + 8 WHEN NOT MATCHED THEN INSERT OVERRIDING SYSTEM VALUE VALUES (n, n);
TABLE early_entries;
TABLE late_entries;

CREATE TABLE events (description text);
CREATE FUNCTION record_event() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO events VALUES (concat_ws(' ', TG_WHEN, TG_LEVEL, TG_OP, OLD.id, NEW.id)); RETURN CASE WHEN NEW.id = 4 THEN NULL WHEN TG_OP = 'DELETE' THEN OLD ELSE NEW END; END $$;
-- let timing: BEFORE ; AFTER
-- let level: ROW ; STATEMENT
CREATE TRIGGER ${timing}_${level} ${timing} INSERT OR UPDATE OR DELETE ON cards FOR EACH ${level} EXECUTE FUNCTION record_event();
MERGE INTO cards USING generate_series(2, 8) n ON id = n WHEN MATCHED AND n = 2 THEN DELETE WHEN MATCHED AND n = 3 THEN UPDATE SET account_id = 1 WHEN MATCHED THEN UPDATE SET account_id = 2 WHEN NOT MATCHED THEN INSERT VALUES (n, 1);
TABLE events;
TABLE cards;

CREATE ROLE merging_role;
DO $$ BEGIN EXECUTE format('GRANT USAGE ON SCHEMA %I TO merging_role', current_schema()); END $$;
GRANT UPDATE ON accounts TO merging_role;
SET ROLE merging_role;
-- let attempt: false WHEN MATCHED THEN UPDATE SET balance = n ; id = n WHEN MATCHED THEN UPDATE SET balance = n ; false WHEN MATCHED THEN UPDATE SET balance = id ; false WHEN MATCHED THEN DO NOTHING ; false WHEN MATCHED AND n = 0 THEN UPDATE SET balance = n WHEN MATCHED THEN DELETE ; true WHEN NOT MATCHED THEN INSERT VALUES (n)
MERGE INTO accounts USING (VALUES (1)) s (n) ON ${attempt};
RESET ROLE;
GRANT ALL ON accounts TO merging_role;
DROP TABLE cards;
ALTER TABLE accounts ENABLE ROW LEVEL SECURITY;
CREATE POLICY reading ON accounts FOR SELECT USING (id <> 1);
CREATE POLICY updating ON accounts FOR UPDATE USING (id <> 2) WITH CHECK (balance <> 3);
CREATE POLICY deleting ON accounts FOR DELETE USING (id <> 4);
CREATE POLICY inserting ON accounts FOR INSERT WITH CHECK (id <> 70);
SET ROLE merging_role;
-- let id: 1 ; 2 ; 3 ; 4 ; 70 ; 71
MERGE INTO accounts USING (VALUES (${id})) s (n) ON id = n WHEN MATCHED THEN UPDATE SET balance = n WHEN NOT MATCHED THEN INSERT VALUES (n);
MERGE INTO accounts USING (VALUES (${id})) s (n) ON id = n AND 1 / (id - 1) >= 0 WHEN MATCHED THEN DELETE;
RESET ROLE;
TABLE accounts;
DROP TABLE accounts;
DO $$ BEGIN EXECUTE format('REVOKE USAGE ON SCHEMA %I FROM merging_role', current_schema()); END $$;
DROP ROLE merging_role;
