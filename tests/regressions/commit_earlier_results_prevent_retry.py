"""A whole transaction with 2 KB of results gets 40001, because an earlier transaction of its query string produced 63 KiB.

Open: see the known issues in README.md.
Severity: promise
Trigger: plain use
Promise: G16, G17
Expected: the second transaction waits for the row and commits.
Got: 40001.
Cause: src/coordinator/session/state/client_connection.h:53: IsOutputFull() counts the output before the checkpoint too,
  and nothing flushes it at the end of a transaction. So in a long batch, one transaction per 64 KiB is not retried.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import support
from commit_support import create_accounts, open_transaction, start_query_string


def reproduce(is_control):
    with support.start_cluster() as cluster:
        connection = support.connect(cluster.urls[0])
        create_accounts(connection)
        holder = open_transaction(cluster.urls[1], "UPDATE accounts SET balance = balance + 1 WHERE id = 1")
        future = start_query_string(connection, f"""
            BEGIN; SELECT repeat('x', {1 if is_control else 63 * 1024}); COMMIT;
            BEGIN; SELECT repeat('x', 2000); UPDATE accounts SET balance = balance - 1 WHERE id = 1; COMMIT""")
        holder.execute("COMMIT")
        response = future.result(40)
        return [f"the second transaction failed with {response.sqlstate}"] if response.sqlstate else []


support.run_reproduction(reproduce)
