-- Times writes of 20,000 rows with each kind of row trigger. Run it with psql on either system.

CREATE SCHEMA row_triggers;
SET search_path = row_triggers;
CREATE TABLE entries (id int PRIMARY KEY, amount numeric(18, 2), updated_at timestamptz);
CREATE TABLE audit_log (entry_id int, amount numeric(18, 2), logged_at timestamptz);
CREATE TABLE balances (id int PRIMARY KEY, balance numeric(18, 2));
INSERT INTO balances SELECT id, 0 FROM generate_series(0, 99) id;

CREATE FUNCTION set_update_time() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    IF NEW.amount < 0 THEN RAISE 'amount % is negative', NEW.amount; END IF;
    NEW.updated_at := now();
    RETURN NEW;
END $$;

CREATE FUNCTION log_entry() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO audit_log VALUES (NEW.id, NEW.amount, now());
    RETURN NULL;
END $$;

CREATE FUNCTION post_entry() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    UPDATE balances SET balance = balance + NEW.amount WHERE id = NEW.id % 100;
    RETURN NULL;
END $$;

\set insertion 'INSERT INTO entries SELECT id, 1.5 FROM generate_series(1, 20000) id'

\echo No trigger
\timing on
:insertion;
\timing off

TRUNCATE entries;
CREATE OR REPLACE TRIGGER measured BEFORE INSERT ON entries FOR EACH ROW EXECUTE FUNCTION set_update_time();
\echo BEFORE set_update_time
\timing on
:insertion;
\timing off

TRUNCATE entries;
CREATE OR REPLACE TRIGGER measured AFTER INSERT ON entries FOR EACH ROW EXECUTE FUNCTION log_entry();
\echo AFTER log_entry
\timing on
:insertion;
\timing off

TRUNCATE entries;
CREATE OR REPLACE TRIGGER measured AFTER INSERT ON entries FOR EACH ROW EXECUTE FUNCTION post_entry();
\echo AFTER post_entry
\timing on
:insertion;
\timing off

\echo A loop
\timing on
DO $$ BEGIN FOR id IN 1..20000 LOOP INSERT INTO audit_log VALUES (id, 1.5, now()); END LOOP; END $$;
\timing off

SET client_min_messages = warning;
DROP SCHEMA row_triggers CASCADE;
