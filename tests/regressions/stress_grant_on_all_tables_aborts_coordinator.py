"""GRANT ... ON ALL TABLES IN SCHEMA aborts the coordinator if the schema contains an enum or a domain.

Open: see the known issues in README.md.
Severity: crash
Trigger: plain use
Promise: Q1, S7, D17
Expected: The GRANT from docs/sql.md succeeds.
Got: The coordinator aborts on `virtual_table != nullptr` (catalog.cc:65), which ends all its sessions.
Cause: src/sql/ddl/roles.cc:178-181 takes every non-sequence object of the schema, including user types. Line 196 then calls
  GetOwnedObject() on an empty Relation, before the ownership check of line 198, so a role without privileges reaches it too.
Repeats: 3 of 3 runs; control 0 of 1.
"""

import stress_support
import support


def reproduce(is_control):
    with stress_support.start_watched_cluster() as cluster:
        administrator = support.connect(cluster.urls[0])
        administrator.execute("CREATE TABLE accounts (id int PRIMARY KEY); CREATE USER finance PASSWORD 'finance'")
        if not is_control:
            administrator.execute("CREATE TYPE account_state AS ENUM ('open', 'closed')")
        statement = "GRANT SELECT ON ALL TABLES IN SCHEMA public TO finance"
        error = stress_support.try_execute(administrator, statement)
        return ([f"GRANT failed: {error}"] if error else []) + stress_support.find_exited_nodes(cluster)


support.run_reproduction(reproduce)
