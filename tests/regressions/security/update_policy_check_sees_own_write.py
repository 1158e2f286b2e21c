"""A role makes itself an administrator despite a policy's WITH CHECK, because the policy's function sees the update that it checks.

Severity: security
Trigger: plain use
Promise: F11, Q1: row-level security enforces its policies.
Expected: 42501, as in PostgreSQL, which checks the new row before it writes it. A function is VOLATILE unless it says otherwise.
Got: UPDATE, ON CONFLICT DO UPDATE and MERGE succeed although the policy forbids the new row. Conversely, a permitted transfer of a row to another
  owner gets 42501.
Cause: AddFollowUps() in src/sql/planner/row_changes.cc:401 adds the filter with `update_check` above the WriteRow node, and a volatile function's
  query awaits and reads the statement's writes.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import support
from ddl_support import open_sessions
from sql_support import execute_statement

SCHEMA = """
    CREATE ROLE alice;
    CREATE TABLE members (team int, name text, is_admin bool, PRIMARY KEY (team, name));
    CREATE TABLE documents (id int PRIMARY KEY, owner text);
    INSERT INTO members VALUES (1, 'alice', false);
    INSERT INTO documents VALUES (1, 'alice');
    CREATE FUNCTION is_team_admin(int) RETURNS bool LANGUAGE sql {volatility} SECURITY DEFINER
        AS $$SELECT is_admin FROM members WHERE team = $1 AND name = 'alice'$$;
    CREATE FUNCTION owns_document(int) RETURNS bool LANGUAGE sql {volatility} SECURITY DEFINER
        AS 'SELECT owner = ''alice'' FROM documents WHERE id = $1';
    ALTER TABLE members ENABLE ROW LEVEL SECURITY;
    ALTER TABLE documents ENABLE ROW LEVEL SECURITY;
    CREATE POLICY own_row ON members USING (name = current_user) WITH CHECK (NOT is_admin OR is_team_admin(team));
    CREATE POLICY own_row ON documents USING (owns_document(id));
    GRANT ALL ON members, documents TO alice;
    SET ROLE alice"""
CASES = [
    ("UPDATE members SET is_admin = true WHERE team = 1 AND name = 'alice'", "ERROR 42501"),
    ("INSERT INTO members VALUES (1, 'alice', false) ON CONFLICT (team, name) DO UPDATE SET is_admin = true", "ERROR 42501"),
    ("MERGE INTO members USING (VALUES (1)) source (id) ON team = id WHEN MATCHED THEN UPDATE SET is_admin = true", "ERROR 42501"),
    ("UPDATE documents SET owner = 'bob' WHERE id = 1", "UPDATE 1"),
]


def reproduce(is_control):
    violations = []
    with open_sessions(1) as (_, session):
        session.execute(SCHEMA.format(volatility="STABLE" if is_control else ""))
        for isolation_level in ("REPEATABLE READ", "READ COMMITTED"):
            for statement, expected in CASES:
                session.execute(f"BEGIN ISOLATION LEVEL {isolation_level}")
                if (result := execute_statement(session, statement)) != expected:
                    violations.append(f"at {isolation_level}, {statement} gave {result}; expected {expected}")
                session.execute("ROLLBACK")
    return violations


support.run_reproduction(reproduce)
