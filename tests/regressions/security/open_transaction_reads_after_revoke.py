"""An open transaction still reads a table after its privilege, its role membership or its USAGE on the schema has been revoked.

Severity: promise
Trigger: plain use
Promise: S7, Q1 (docs/sql.md lists the difference under Roles)
Expected: 42501, as in PostgreSQL at REPEATABLE READ. The transaction has not read the table before the REVOKE.
Got: the table's row.
Cause: privileges are checked against the catalog of the transaction's snapshot. Only statements that write or lock are validated
  against later changes (RecordEffectiveRoles() in src/coordinator/session/query/query_execution.cc).
Repeats: 3 of 3 runs; control 0 of 2.
"""

import support
from ddl_support import execute_each, open_sessions
from sql_support import execute_statement

REVOCATIONS = ["REVOKE SELECT ON ledger.accounts FROM readers", "REVOKE readers FROM analyst", "REVOKE USAGE ON SCHEMA ledger FROM readers"]


def reproduce(is_control):
    violations = []
    with open_sessions() as (_, administrator, reader):
        execute_each(administrator, "CREATE ROLE analyst", "CREATE ROLE readers", "CREATE SCHEMA ledger",
                     "CREATE TABLE ledger.accounts (id int PRIMARY KEY)", "INSERT INTO ledger.accounts VALUES (1)")
        reader.execute("SET ROLE analyst")
        for revocation in REVOCATIONS:
            administrator.execute("GRANT USAGE ON SCHEMA ledger TO readers; GRANT SELECT ON ledger.accounts TO readers; GRANT readers TO analyst")
            steps = [(reader, "BEGIN ISOLATION LEVEL REPEATABLE READ", "SELECT 1"), (administrator, revocation)]
            for step in reversed(steps) if is_control else steps:
                execute_each(*step)
            if (result := execute_statement(reader, "SELECT id FROM ledger.accounts")) != "ERROR 42501":
                violations.append(f"after {revocation}, the SELECT gave {result}; expected 42501")
            reader.execute("ROLLBACK")
    return violations


support.run_reproduction(reproduce)
