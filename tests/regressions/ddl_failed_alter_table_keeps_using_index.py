"""An ALTER TABLE that fails with 23514 keeps its ADD CONSTRAINT ... UNIQUE USING INDEX, and the index stays renamed.

Open: see the known issues in README.md.
Severity: promise
Trigger: plain use
Promise: D8, G12
Expected: no constraint `email_key` after the error.
Got: the constraint exists.
Cause: src/sql/ddl/online_build.cc:141-155 runs the statement online. Its first step commits the change of
src/sql/ddl/constraints.cc:397-404, which has no builder_id, so FinishBuild() (src/sql/ddl/ddl_editor.cc:213) cannot undo it.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import support
from ddl_support import open_sessions, try_execute


def reproduce(is_control):
    with open_sessions(1) as (_, connection):
        connection.execute("CREATE TABLE accounts (id int PRIMARY KEY, email text, balance int);"
                           "CREATE UNIQUE INDEX email_index ON accounts (email); INSERT INTO accounts VALUES (1, 'a', -1)")
        statement = "ALTER TABLE accounts ADD CONSTRAINT email_key UNIQUE USING INDEX email_index, ADD CHECK (balance >= 0)"
        sqlstate = try_execute(connection, "SELECT 1; " + statement if is_control else statement)
        if sqlstate and connection.execute("SELECT 1 FROM pg_constraint WHERE conname = 'email_key'").rowcount:
            return [f"ALTER TABLE failed with {sqlstate}, but constraint email_key exists"]
        return []


support.run_reproduction(reproduce)
