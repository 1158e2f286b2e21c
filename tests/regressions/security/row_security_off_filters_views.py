"""With row_security = off, a query through a view and a REFRESH silently return only the rows that a policy allows, instead of failing.

Open: see the known issues in README.md.
Severity: wrong
Trigger: rare use
Promise: F11, Q1. The setting exists so that a report or an export cannot be incomplete without an error.
Expected: 42501, as in PostgreSQL, and as a query of the table itself gets.
Got: the sum of one tenant's rows. An INSERT into the table succeeds too.
Cause: StatementBinder::ExpandView() in src/sql/binder/bind_from.cc:273 builds the owner's AccessContext with the default allows_row_security.
  AddPolicyChecks() in src/sql/binder/row_security.cc does not test that field.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import support
from ddl_support import execute_each, open_sessions
from sql_support import execute_statement

STATEMENTS = ["SELECT sum(amount) FROM entries", "SELECT total FROM totals", "REFRESH MATERIALIZED VIEW stored_totals",
              "INSERT INTO entries VALUES ('finance', 0)"]


def check_statements(session, is_control):
    violations = []
    execute_each(session, "CREATE ROLE finance", "GRANT CREATE ON SCHEMA public TO finance", "CREATE TABLE entries (tenant text, amount int)",
                 "INSERT INTO entries VALUES ('finance', 1), ('other', 10)", "ALTER TABLE entries ENABLE ROW LEVEL SECURITY",
                 "CREATE POLICY own_rows ON entries USING (tenant = current_user)", "GRANT SELECT, INSERT ON entries TO finance",
                 "SET ROLE finance", "CREATE VIEW totals AS SELECT sum(amount) AS total FROM entries",
                 "CREATE MATERIALIZED VIEW stored_totals AS SELECT sum(amount) FROM entries", "SET row_security = off")
    for statement in STATEMENTS[:1] if is_control else STATEMENTS:
        if (result := execute_statement(session, statement)) != "ERROR 42501":
            violations.append(f"with row_security = off, {statement} gave {result}; expected 42501")
    return violations


def reproduce(is_control):
    with open_sessions() as (_, session, _):
        return check_statements(session, is_control)


support.run_reproduction(reproduce)
