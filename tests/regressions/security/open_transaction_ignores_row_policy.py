"""An open transaction reads other tenants' rows after its role has lost the membership that a policy names, or a policy has been tightened.

Open: see the known issues in README.md.
Severity: security
Trigger: plain use
Promise: S19 (a query needs its privileges in its snapshot and when it runs), F11
Expected: only the tenant's own row, as in PostgreSQL at REPEATABLE READ, or 40001. The transaction has not read the table before the change.
Got: the rows of all tenants, for as long as the transaction stays open.
Cause: CheckLatestPrivileges() in src/coordinator/session/query/query_execution.cc:146 plans the query again with the latest roles, but only
  tests for 42501 and runs the old plan, whose policy filter is that of the old memberships. Catalog::ComputePrivilegeChange() in
  src/sql/catalog/catalog.cc:209 copies only owners and grants, so it misses policies, ENABLE and FORCE, a view's query, and SECURITY INVOKER.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import time

import support
from ddl_support import execute_each, open_sessions
from sql_support import execute_statement

ENABLE = "ALTER TABLE entries ENABLE ROW LEVEL SECURITY"
# The statements that let the role `alice` read all rows, and the one that ends that.
CASES = [
    ([ENABLE, "CREATE POLICY audit ON entries TO auditors USING (true)", "GRANT auditors TO alice"], "REVOKE auditors FROM alice"),
    ([ENABLE, "ALTER ROLE alice SUPERUSER"], "ALTER ROLE alice NOSUPERUSER"),
    ([ENABLE, "ALTER TABLE entries OWNER TO alice"], "ALTER TABLE entries OWNER TO auditors"),
    ([ENABLE, "CREATE POLICY audit ON entries USING (true)"], "DROP POLICY audit ON entries"),
    ([], ENABLE),
]


def reproduce(is_control):
    violations = []
    with open_sessions() as (cluster, administrator, _):
        execute_each(administrator, "CREATE ROLE alice LOGIN PASSWORD 'secret'", "CREATE ROLE auditors")
        for setup, change in CASES:
            execute_each(administrator, "DROP TABLE IF EXISTS entries", "CREATE TABLE entries (tenant text PRIMARY KEY)",
                         "INSERT INTO entries VALUES ('alice'), ('bob')", "GRANT SELECT ON entries TO PUBLIC",
                         "CREATE POLICY own_rows ON entries USING (tenant = current_user)", *setup)
            with support.connect(cluster.urls[1], user="alice", password="secret") as reader:
                steps = [(reader, "BEGIN", "SELECT 1"), (administrator, change)]
                for step in reversed(steps) if is_control else steps:
                    execute_each(*step)
                time.sleep(1)  # The reader's coordinator receives the change.
                result = execute_statement(reader, "SELECT tenant FROM entries ORDER BY tenant")
                if result not in (["alice"], "ERROR 40001"):
                    violations.append(f"after {change}, alice reads {result}; expected only her own row")
    return violations


support.run_reproduction(reproduce)
