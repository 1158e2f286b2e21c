"""A DELETE whose cascade meets a BEFORE trigger that returns NULL is retried for 20 s without any other session, and always ends with 40001.

Severity: hang
Trigger: rare use
Promise: F6; docs/triggers.md: triggers fire "also through ... referential actions", and its differences do not list this case
Expected: PostgreSQL deletes the parent and keeps the skipped child. 23503, which keeps the constraint, would also be a final answer.
Got: each attempt fails with 40001, "due to concurrent update". A whole transaction is retried until its timeout, and a client that obeys
  "applications must retry on 40001" retries forever. The same holds for SET NULL if a BEFORE UPDATE trigger keeps the old column value.
Cause: src/sql/planner/foreign_keys.cc:615 assumes that an action has changed every reference in the transaction's snapshot, and so reports
  any remaining one as a concurrent insertion. A BEFORE trigger that skips or reverts the change breaks that assumption.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import sql_support
import support

SCHEMA = """
CREATE TABLE accounts (id int PRIMARY KEY);
CREATE TABLE entries (id int PRIMARY KEY, account int REFERENCES accounts ON DELETE CASCADE, is_posted bool);
CREATE TABLE audit_records (id int PRIMARY KEY, account int REFERENCES accounts ON DELETE SET NULL);
INSERT INTO accounts VALUES (1), (2), (3);
INSERT INTO entries VALUES (1, 1, true), (3, 3, true);
INSERT INTO audit_records VALUES (2, 2);
CREATE FUNCTION keep_posted_entry() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN IF OLD.is_posted THEN RETURN NULL; END IF; RETURN OLD; END $$;
CREATE FUNCTION keep_account() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN NEW.account := OLD.account; RETURN NEW; END $$;
CREATE TABLE currencies (id int PRIMARY KEY) DISTRIBUTE BY REPLICATION;
CREATE TABLE transfers (id int PRIMARY KEY, currency int REFERENCES currencies ON DELETE CASCADE, is_posted bool);
INSERT INTO currencies VALUES (1), (2);
INSERT INTO transfers VALUES (1, 1, true), (2, 2, false);
SET statement_timeout = '5s';
"""
TRIGGERS = """
CREATE TRIGGER keep_posted_entry BEFORE DELETE ON entries FOR EACH ROW EXECUTE FUNCTION keep_posted_entry();
CREATE TRIGGER keep_posted_entry BEFORE DELETE ON transfers FOR EACH ROW EXECUTE FUNCTION keep_posted_entry();
CREATE TRIGGER keep_account BEFORE UPDATE ON audit_records FOR EACH ROW EXECUTE FUNCTION keep_account();
"""
CASES = [
    [("DELETE FROM accounts WHERE id = 1", "DELETE 1", "ERROR 23503")],
    [("DELETE FROM accounts WHERE id = 2", "DELETE 1", "ERROR 23503")],
    [("DELETE FROM currencies WHERE id = 1", "DELETE 1", "ERROR 23503"), ("DELETE FROM currencies WHERE id = 2", "DELETE 1")],
    [("BEGIN", "BEGIN"), ("DELETE FROM accounts WHERE id = 3", "DELETE 1", "ERROR 23503"), ("ROLLBACK", "ROLLBACK")],
]

support.run_reproduction(lambda is_control: sql_support.check_cases(SCHEMA + ("" if is_control else TRIGGERS), CASES))
