"""With FORCE ROW LEVEL SECURITY, the BEFORE trigger of a cascade sees no rows and cannot insert any, so a held row is deleted.

Severity: wrong
Trigger: rare use
Promise: F11, Q1
Expected: as in PostgreSQL 15, FORCE does not apply to the owner within a referential action, also through a view.
  It applies to a later direct DELETE, which PostgreSQL accepts in this session.
Got: the trigger misses the legal hold, and its insertion into the audit table fails with 42501. Both worked at 3f5e11b6, as the caller.
Cause: SessionState::RunAsOwner() runs the action as the table's owner, to whom no policy grants a row, and did not suspend FORCE.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import support
from sql_support import check_cases

SCHEMA = """
CREATE ROLE ledger; CREATE ROLE tenant; GRANT CREATE ON SCHEMA public TO ledger; SET ROLE ledger;
CREATE TABLE accounts (name text PRIMARY KEY);
INSERT INTO accounts VALUES ('held'), ('held_in_view'), ('audited'), ('own');
CREATE TABLE events (account text, kind text);
INSERT INTO events VALUES ('held', 'hold'), ('held_in_view', 'freeze');
ALTER TABLE events ENABLE ROW LEVEL SECURITY;
CREATE POLICY tenant_rows ON events TO tenant USING (true);
CREATE VIEW freezes AS SELECT account FROM events WHERE kind = 'freeze';
GRANT ALL ON accounts, events, freezes TO tenant;
CREATE FUNCTION check_hold() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    IF EXISTS (SELECT FROM events WHERE account = OLD.account AND kind = 'hold') OR EXISTS (SELECT FROM freezes WHERE account = OLD.account) THEN
        RAISE 'account % has a legal hold', OLD.account;
    END IF;
    IF OLD.account IN ('audited', 'own', 'direct') THEN INSERT INTO events VALUES (OLD.account, 'deletion'); END IF;
    RETURN OLD;
END $$;
CREATE TABLE entries (account text REFERENCES accounts ON DELETE CASCADE);
CREATE TRIGGER check_hold BEFORE DELETE ON entries FOR EACH ROW EXECUTE FUNCTION check_hold();
INSERT INTO accounts VALUES ('direct');
INSERT INTO entries SELECT name FROM accounts;
"""


def reproduce(is_control):
    steps = [("SET ROLE tenant", "SET"),
             ("DELETE FROM accounts WHERE name = 'held'", "ERROR P0001"),
             ("DELETE FROM accounts WHERE name = 'held_in_view'", "ERROR P0001"),
             ("DELETE FROM accounts WHERE name = 'audited'", "DELETE 1"),
             ("SELECT account FROM events WHERE kind = 'deletion'", ["audited"]),
             ("SET ROLE ledger", "SET"),
             ("DELETE FROM accounts WHERE name = 'own'", "DELETE 1"),
             ("DELETE FROM entries WHERE account = 'direct'", "DELETE 1" if is_control else "ERROR 42501"),
             ("SELECT count(*) FROM events", ["5" if is_control else "0"])]
    return check_cases(SCHEMA + ("" if is_control else "ALTER TABLE events FORCE ROW LEVEL SECURITY"), [steps])


support.run_reproduction(reproduce)
