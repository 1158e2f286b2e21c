"""A transaction that the manager aborted during a pause of its coordinator blocks DDL again once the coordinator has resumed.

Open: see the known issues in README.md.
Severity: promise
Trigger: ordinary fault
Promise: G5, G27
Expected: pg_xact_status() is 'aborted' and the row lock is free, so the table's ROW EXCLUSIVE lock has ended too.
Got: ALTER TABLE waits until its lock_timeout of 10 s, while the client of the aborted transaction stays idle.
Cause: HandleSessionExpiry() (src/coordinator/transaction/global_lock_client.cc:67-73) leaves the aborted transactions in
ImplicitLocks::holders_, so the next session withholds its acknowledgement for them (implicit_locks.cc:39-45).
Repeats: 2 of 2 runs; control 0 of 1.
"""

import time

import links_support
import support


def reproduce(is_control):
    with support.start_cluster(group_count=1) as cluster:
        writer, administrator = (support.connect(url) for url in cluster.urls)
        writer.execute("CREATE TABLE accounts (id int PRIMARY KEY, balance int); INSERT INTO accounts VALUES (1, 100)")
        writer.execute("BEGIN")
        writer.execute("UPDATE accounts SET balance = 90 WHERE id = 1")
        transaction_id = support.fetch_value(writer, "SELECT pg_current_xact_id()::text")
        if is_control:
            writer.execute("ROLLBACK")
        else:
            links_support.pause_node(cluster, "coordinator-0", duration_s=4)
        time.sleep(2)
        if support.fetch_value(administrator, f"SELECT pg_xact_status('{transaction_id}')") != "aborted":
            return []
        administrator.execute("SET lock_timeout = '10s'")
        administrator.execute("UPDATE accounts SET balance = 80 WHERE id = 1")
        failure = links_support.execute_with_timeout(administrator, "ALTER TABLE accounts ADD COLUMN note text", timeout_s=30)
        return [f"transaction {transaction_id} is aborted, but ALTER TABLE failed with {failure}"] if failure else []


support.run_reproduction(reproduce)
