"""SKIP LOCKED skips, and NOWAIT refuses, a row whose holder's ROLLBACK has been acknowledged.

Severity: promise
Trigger: ordinary fault
Promise: G24, G1
Expected: after an acknowledged ROLLBACK, another coordinator finds the row free, as in PostgreSQL.
Got: no row, and 55P03, if the first coordinator's links are delayed by 0.3 s. A recorded history
  under load had it once without a proxy.
Cause: DistributedTransaction::AbortAttempt() (src/coordinator/transaction/distributed_transaction.cc)
  only queues the abort, and ROLLBACK awaits only table and advisory locks. So no snapshot shows
  TransactionTable::WaitForPendingRelease() that the holder has ended.
Repeats: 2 of 2 runs; control 0 of 1.
"""

import support
from commit_support import open_transaction, run_query_string, start_query_string
from record_support import start_proxied_cluster

LOCK_QUERY = "SELECT id FROM jobs WHERE id = 1 FOR UPDATE"
# The statement that precedes the lock, and the one that releases it.
CASES = [("SELECT", "ROLLBACK"), ("SAVEPOINT s", "ROLLBACK TO s"), ("SELECT", "SELECT 1 / 0"), ("SAVEPOINT s", "SELECT 1 / 0")]


def reproduce(is_control):
    violations = []
    with start_proxied_cluster(event_loop_count=1) as (cluster, proxy):
        client = support.connect(cluster.urls[1])
        client.execute("CREATE TABLE jobs (id int PRIMARY KEY); INSERT INTO jobs VALUES (1)")
        for first_statement, release_statement in CASES:
            holder = open_transaction(cluster.urls[0], f"{first_statement}; {LOCK_QUERY}")
            if not is_control:
                proxy.hold_flows(sender="coordinator-0")
            # A failed statement waits for only 0.5 s.
            release = start_query_string(holder, release_statement, delay_s=0.3 if "ROLLBACK" in release_statement else 0.1)
            if not release.done():
                proxy.release_flows(sender="coordinator-0")
                release.result(timeout=3)  # Below the timeout of a rollback.
            responses = [run_query_string(client, f"{LOCK_QUERY} {policy}") for policy in ("SKIP LOCKED", "NOWAIT")]
            violations += [f"expected one row after {release_statement}, got {response}"
                           for response in responses if response.command_tags != ["SELECT 1"]]
            proxy.release_flows(sender="coordinator-0")
            holder.rollback()
    return violations


support.run_reproduction(reproduce)
