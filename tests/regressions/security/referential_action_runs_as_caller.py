"""A foreign key's action runs the child table's defaults and BEFORE triggers as the caller, so a cascade deletes a row that its trigger protects.

Open: see the known issues in README.md.
Severity: wrong
Trigger: rare use
Promise: S7, F11, Q1. docs/triggers.md lists the role of the BEFORE triggers as a difference; no page has that of the defaults.
Expected: as in PostgreSQL 15, the action runs as the child table's owner. The trigger sees the legal hold and raises P0001, the trigger's
  insertion into the owner's audit table succeeds, and SET DEFAULT may call the owner's function and stores the owner's name.
Got: the tenant's row policy hides the hold, so the held row is deleted. The other statements fail with 42501, or store the caller's name.
Cause: src/sql/planner/foreign_keys.cc:528 plans an action as a part of the caller's statement, and nothing sets SessionState::definer_role for
  its expressions, as CallRoutine() in src/coordinator/session/routine/routine_call.cc:83 does for SECURITY DEFINER.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import support
from ddl_support import execute_each, open_sessions
from sql_support import execute_statement

SCHEMA = """
CREATE TABLE accounts (name text PRIMARY KEY);
INSERT INTO accounts VALUES ('held'), ('audited'), ('reassigned'), ('suspended'), ('suspense'), ('ledger'), ('tenant');
CREATE TABLE holds (account text, court text);
INSERT INTO holds VALUES ('held', 'court');
ALTER TABLE holds ENABLE ROW LEVEL SECURITY;
CREATE POLICY own_rows ON holds USING (court = current_user);
CREATE TABLE audit (account text);
GRANT SELECT ON holds TO tenant;
GRANT SELECT, DELETE ON accounts TO tenant;
CREATE FUNCTION check_hold() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    IF EXISTS (SELECT FROM holds WHERE account = OLD.account) THEN RAISE 'account % has a legal hold', OLD.account; END IF;
    IF OLD.account = 'audited' THEN INSERT INTO audit VALUES (OLD.account); END IF;
    RETURN OLD;
END $$;
CREATE TABLE entries (id int PRIMARY KEY, account text REFERENCES accounts ON DELETE CASCADE);
CREATE TRIGGER check_hold BEFORE DELETE ON entries FOR EACH ROW EXECUTE FUNCTION check_hold();
INSERT INTO entries VALUES (1, 'held'), (2, 'audited');
CREATE TABLE cards (id int PRIMARY KEY, account text DEFAULT current_user REFERENCES accounts ON DELETE SET DEFAULT);
INSERT INTO cards VALUES (1, 'reassigned');
CREATE FUNCTION get_suspense_account() RETURNS text LANGUAGE sql STABLE AS $$SELECT 'suspense'$$;
REVOKE EXECUTE ON FUNCTION get_suspense_account() FROM PUBLIC;
CREATE TABLE fees (id int PRIMARY KEY, account text DEFAULT get_suspense_account() REFERENCES accounts ON DELETE SET DEFAULT);
INSERT INTO fees VALUES (1, 'suspended');
"""
DELETIONS = {"held": "ERROR P0001", "audited": "DELETE 1", "reassigned": "DELETE 1", "suspended": "DELETE 1"}
QUERIES = {"SELECT account FROM entries": ["held"], "SELECT account FROM cards": ["ledger"], "SELECT account FROM fees": ["suspense"]}


def check_actions(owner, caller, is_control):
    violations = []
    execute_each(owner, "CREATE ROLE ledger", "CREATE ROLE tenant", "GRANT CREATE ON SCHEMA public TO ledger", "SET ROLE ledger", SCHEMA)
    caller.execute("SET ROLE ledger" if is_control else "SET ROLE tenant")
    steps = [(caller, f"DELETE FROM accounts WHERE name = '{name}'", expected) for name, expected in DELETIONS.items()]
    for connection, statement, expected in steps + [(owner, *query) for query in QUERIES.items()]:
        if (result := execute_statement(connection, statement)) != expected:
            violations.append(f"{statement} gave {result}; expected {expected}")
    return violations


def reproduce(is_control):
    with open_sessions() as (_, owner, caller):
        return check_actions(owner, caller, is_control)


support.run_reproduction(reproduce)
