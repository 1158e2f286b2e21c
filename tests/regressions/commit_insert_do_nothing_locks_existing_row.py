"""INSERT ... ON CONFLICT DO NOTHING locks the existing row, so FOR UPDATE in another session is blocked.

Open: see the known issues in README.md.
Severity: promise
Trigger: plain use
Promise: Q1, Q6, G24
Expected: as in PostgreSQL, DO NOTHING locks nothing, and the first FOR UPDATE NOWAIT returns the row.
Got: 55P03.
Cause: src/sql/planner/modification_nodes.cc:201 passes kKeyShare for DO NOTHING, and
  src/sql/executor/write_operators.cc:193 keeps that lock until the transaction ends.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import support
from commit_support import create_accounts, open_transaction, run_query_string


def reproduce(is_control):
    with support.start_cluster() as cluster:
        connection = support.connect(cluster.urls[0])
        create_accounts(connection)
        with open_transaction(cluster.urls[1], f"INSERT INTO accounts VALUES ({2 if is_control else 1}, 0) ON CONFLICT DO NOTHING"):
            response = run_query_string(connection, "SELECT balance FROM accounts WHERE id = 1 FOR UPDATE NOWAIT")
        return [f"FOR UPDATE NOWAIT failed with {response.sqlstate}"] if response.sqlstate else []


support.run_reproduction(reproduce)
