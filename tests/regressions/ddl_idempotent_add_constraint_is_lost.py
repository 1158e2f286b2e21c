"""A DO block that adds a constraint unless it exists succeeds beside a build that then fails, and the table has no such constraint.

Open: see the known issues in README.md.
Severity: loss
Trigger: operator action
Promise: D1, D8, P1
Expected: the DO block waits and adds the constraint, or gets an error.
Got: it succeeds at once, and a row that violates the constraint is accepted afterwards.
Cause: src/sql/ddl/constraints.cc:304-308 gives 42710 for a kBuilding constraint, which src/sql/ddl/ddl_editor.cc:36 turns into
success without a table lock. CREATE INDEX IF NOT EXISTS has a check for this (constraints.cc:226).
Repeats: 3 of 3 runs; control 0 of 2.
"""

import support
from ddl_support import open_sessions, run_canceled_build, start_statements, try_execute


def reproduce(is_control):
    with open_sessions(1) as (cluster, connection):
        connection.execute("CREATE TABLE accounts (id int PRIMARY KEY, balance int);"
                           "INSERT INTO accounts SELECT generate_series(1, 50000), 1")
        statement = "ALTER TABLE accounts ADD CONSTRAINT {} CHECK (balance >= 0)"
        block = f"DO $$ BEGIN {statement.format('no_overdraft')}; EXCEPTION WHEN duplicate_object THEN NULL; END $$"
        with run_canceled_build(cluster, statement.format("other" if is_control else "no_overdraft"), "DELETE FROM accounts WHERE id = 0"):
            addition = start_statements(connection, block, delay_s=1)
        if not addition.result(30) and not try_execute(connection, "INSERT INTO accounts VALUES (-1, -100)"):
            return ["the DO block succeeded, but a balance of -100 is accepted"]
        return []


support.run_reproduction(reproduce)
