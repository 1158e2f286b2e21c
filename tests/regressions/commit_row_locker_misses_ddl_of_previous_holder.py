"""After waiting for a row lock, a transaction reads a system catalog that lacks the previous holder's DDL, and commits.

Open: see the known issues in README.md.
Severity: wrong
Trigger: plain use
Promise: G9
Expected: pg_tables lists the table that the previous holder created, or the transaction gets 40001.
Got: the table is missing, and COMMIT succeeds.
Cause: src/coordinator/transaction/attempt.h:110: HasOutdatedRead() ignores has_read_catalog, and
  distributed_transaction.cc:272 checks it only together with needs_new_snapshot, not with required_version.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import support
from commit_support import open_transaction, run_query_string, start_query_string

LOCK_STATEMENT = "SELECT 1 FROM migration_lock WHERE id = 1 FOR UPDATE"


def reproduce(is_control):
    with support.start_cluster() as cluster:
        connection = support.connect(cluster.urls[0])
        connection.execute("CREATE TABLE migration_lock (id int PRIMARY KEY); INSERT INTO migration_lock VALUES (1)")
        holder = open_transaction(cluster.urls[1], f"{LOCK_STATEMENT}; CREATE TABLE fees (id int PRIMARY KEY)")
        if is_control:
            holder.execute("COMMIT")
        future = start_query_string(connection, f"BEGIN; {LOCK_STATEMENT}")
        holder.execute("COMMIT")
        future.result(40)
        response = run_query_string(connection, "SELECT count(*) FROM pg_tables WHERE tablename = 'fees'; COMMIT")
        print(response)
        return ["the lock's next holder does not see the table fees"] if response.row_sets == [[["0"]]] else []


support.run_reproduction(reproduce)
