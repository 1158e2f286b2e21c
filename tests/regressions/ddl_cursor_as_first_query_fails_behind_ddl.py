"""A transaction whose first query is DECLARE ... FOR UPDATE gets 40001 after it has waited for ADD COLUMN.

Open: see the known issues in README.md.
Severity: promise
Trigger: plain use
Promise: D1 (docs/locks.md: a transaction that waits for DDL in its first query is not affected)
Expected: the cursor opens after the DDL's commit, as the plain SELECT ... FOR UPDATE runs.
Got: 40001.
Cause: src/coordinator/session/statement/utility_statements.cc:191-199 does not call WaitBeforeFirstQuery().
CREATE TABLE AS ... FOR UPDATE fails in the same way.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import support
from ddl_support import execute_each, open_sessions, start_statements


def reproduce(is_control):
    with open_sessions() as (_, migration, writer):
        execute_each(migration, "CREATE TABLE accounts (id int PRIMARY KEY)", "BEGIN", "ALTER TABLE accounts ADD note text")
        query = start_statements(writer, "BEGIN", ("" if is_control else "DECLARE ids CURSOR FOR ") + "SELECT id FROM accounts FOR UPDATE")
        migration.execute("COMMIT")
        sqlstate = query.result(30)
        return [f"the first query failed with {sqlstate}"] if sqlstate else []


support.run_reproduction(reproduce)
