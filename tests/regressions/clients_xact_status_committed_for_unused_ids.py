"""pg_xact_status() reports "committed" for transaction IDs that no transaction took, in a period in which every transaction rolled back.

Open: see the known issues in README.md.
Severity: wrong
Trigger: plain use
Promise: G14, P5
Expected: No ID of the period is "committed"; PostgreSQL reports an ID without a commit as "aborted".
Got: About 100 IDs among those of 1,500 rolled back transactions are "committed". docs/guarantees.md lists this as an exception.
Cause: src/coordinator/transaction/manager_proxy.cc:314 finishes the IDs that the pool took ahead of use with CommitReadOnly().
Repeats: 3 of 3 runs; control 0 of 1.
"""

import time

import support


def reproduce(is_control):
    with support.start_cluster(coordinator_count=1) as cluster:
        connection = support.connect(cluster.urls[0], prepare_threshold=None)
        used_ids = []
        for _ in range(5):
            for _ in range(3 if is_control else 300):  # A coordinator takes IDs ahead of use from 16 transactions per 200 ms.
                connection.execute("BEGIN")
                used_ids.append(support.fetch_value(connection, "SELECT txid_current()"))
                connection.execute("ROLLBACK")
            time.sleep(1)
        committed_ids = [transaction_id for transaction_id in range(min(used_ids), max(used_ids) + 1)
                         if support.fetch_value(connection, f"SELECT pg_xact_status('{transaction_id}')") == "committed"]
        if not committed_ids:
            return []
        return [f"{len(used_ids)} transactions rolled back and none committed, but {len(committed_ids)} IDs are committed: {committed_ids[:5]}"]


support.run_reproduction(reproduce)
