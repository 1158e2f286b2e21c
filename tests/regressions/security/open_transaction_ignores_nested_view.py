"""An open transaction reads other tenants' rows after a view that it reaches through another view has been restricted.

Severity: security
Trigger: rare use
Promise: S19; docs/sql.md: a query gets 40001 if the query of a view has changed, and its role cannot read all rows of that view's relations
Expected: only the tenant's own row, as in PostgreSQL at REPEATABLE READ, or 40001. The views' owner gets no error.
Got: the rows of all tenants, for as long as the transaction stays open.
Cause: StatementBinder::ExpandView() recorded the use of a nested view only for the outer view's owner, whom no view restricts.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import support
from ddl_support import execute_each, open_sessions
from sql_support import execute_statement

QUERY = "SELECT tenant FROM report ORDER BY tenant"


def reproduce(is_control):
    violations = []
    with open_sessions(3) as (_, administrator, reader, owner):
        execute_each(administrator, "CREATE ROLE alice", "CREATE ROLE ledger", "GRANT CREATE ON SCHEMA public TO ledger")
        execute_each(owner, "SET ROLE ledger", "CREATE TABLE entries (tenant text PRIMARY KEY)", "INSERT INTO entries VALUES ('alice'), ('bob')",
                     "CREATE VIEW visible_entries AS SELECT * FROM entries", "CREATE VIEW report AS SELECT * FROM visible_entries",
                     "GRANT SELECT ON report TO alice", "BEGIN", "SELECT 1")
        reader.execute("SET ROLE alice")
        steps = [(reader, "BEGIN", "SELECT 1"),
                 (administrator, "CREATE OR REPLACE VIEW visible_entries AS SELECT * FROM entries WHERE tenant = current_user")]
        for step in reversed(steps) if is_control else steps:
            execute_each(*step)
        if (result := execute_statement(reader, QUERY)) not in (["alice"], "ERROR 40001"):
            violations.append(f"alice reads {result}; expected only her own row")
        if (result := execute_statement(owner, QUERY)) not in ([], ["alice", "bob"]):
            violations.append(f"the owner's query gave {result}; expected no error")
    return violations


support.run_reproduction(reproduce)
