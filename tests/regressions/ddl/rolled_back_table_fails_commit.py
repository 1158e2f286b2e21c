"""The commit of a transaction fails after unrelated DDL, if it has rolled back the creation of a table to which it had written.

Severity: needless failure
Trigger: rare use
Promise: Q1
Expected: the commit succeeds, as in PostgreSQL 15.
Got: 40001.
Cause: the write stays in the transaction's TableAccessSet. BuildCommitRequest() (src/coordinator/transaction/commit_request.cc) omits
  such a table only if the transaction has other DDL, so the manager treats it as a table that the concurrent DDL has dropped.
Control: the table is temporary.
Open: yes
"""

import ddl_support
import support


def reproduce(is_control):
    violations = []
    with ddl_support.open_sessions() as (cluster, writer, other):
        other.execute("CREATE TABLE entries (id int)")
        for index, level in enumerate(["REPEATABLE READ", "READ COMMITTED"]):
            ddl_support.execute_each(
                writer, f"BEGIN ISOLATION LEVEL {level}", "SAVEPOINT first", f"CREATE {'TEMP' if is_control else ''} TABLE drafts (id int)",
                "INSERT INTO drafts VALUES (1)", "ROLLBACK TO first")
            other.execute(f"CREATE TABLE unrelated_{index} (id int)")
            if error := ddl_support.try_execute(writer, "INSERT INTO entries VALUES (1)", "COMMIT"):
                violations.append(f"the transaction at {level} fails with {error}; expected a commit")
    return violations


support.run_reproduction(reproduce)
