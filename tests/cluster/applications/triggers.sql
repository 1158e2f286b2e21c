CREATE SCHEMA posting;
SET search_path = posting;
CREATE TABLE accounts (id int PRIMARY KEY, balance int DEFAULT 0, version int DEFAULT 0);
CREATE TABLE entries (batch int, account int REFERENCES accounts, amount int, PRIMARY KEY (batch, account));
CREATE FUNCTION count_version() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN NEW.version := OLD.version + TG_ARGV[0]::int; RETURN NEW; END $$;
CREATE FUNCTION post_entries() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN UPDATE posting.accounts SET balance = balance + amount FROM added WHERE id = account; RETURN NULL; END $$;
CREATE FUNCTION check_batch() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN ASSERT (SELECT sum(amount) FROM posting.entries WHERE batch = NEW.batch) = 0; RETURN NULL; END $$;
CREATE FUNCTION refuse_change() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RAISE 'immutable'; END $$;
CREATE TRIGGER count_version BEFORE UPDATE OF balance ON accounts FOR EACH ROW
    WHEN (OLD.* IS DISTINCT FROM NEW.*) EXECUTE FUNCTION count_version(1);
CREATE TRIGGER post_entries AFTER INSERT ON entries REFERENCING NEW TABLE AS added EXECUTE FUNCTION post_entries();
CREATE CONSTRAINT TRIGGER check_batch AFTER INSERT ON entries INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION check_batch();
CREATE TRIGGER refuse_change BEFORE UPDATE OR DELETE OR TRUNCATE ON entries EXECUTE FUNCTION refuse_change();
CREATE TRIGGER refuse_change BEFORE INSERT ON accounts EXECUTE FUNCTION refuse_change();
ALTER TABLE accounts DISABLE TRIGGER refuse_change;
COMMENT ON TRIGGER post_entries ON entries IS 'Maintains the balances';
INSERT INTO accounts SELECT generate_series(1, 4);
INSERT INTO entries VALUES (1, 1, -10), (1, 2, 10);
-- checks
INSERT INTO posting.accounts VALUES (5)
INSERT INTO posting.entries VALUES (2, 1, -3), (2, 5, 4), (2, 3, 0)
SELECT * FROM posting.accounts
SET CONSTRAINTS ALL IMMEDIATE
INSERT INTO posting.entries VALUES (2, 4, -1)
SET CONSTRAINTS ALL IMMEDIATE
DELETE FROM posting.entries
TRUNCATE posting.entries
SELECT tgname, description FROM pg_trigger t JOIN pg_description ON objoid = t.oid
