"""After a pause of its coordinator, a transaction is told that it has an exclusive advisory lock that another session now holds.

Open: see the known issues in README.md.
Severity: wrong
Trigger: ordinary fault
Promise: G1, G25, G27 (docs/locks.md: "If it comes back, the transactions that held locks fail with 40001")
Expected: the former holder's pg_try_advisory_xact_lock() fails with 40001 or returns false.
Got: it returns true 2 s after the coordinator has resumed, and pg_locks lists two granted exclusive locks on one key. The former
holder's queries succeed too, so a job that guards external work with the lock learns of the loss only at its COMMIT.
Cause: a transaction-level request has no on_loss callback, so the expiry leaves held_keys unchanged, and AcquireTransactionLock()
answers from that set without CheckAlive() (src/coordinator/transaction/transaction_locks.cc:111-114). LOCK TABLE uses the same path.
Repeats: 2 of 2 runs; control 0 of 1.
"""

import time

import psycopg

import links_support
import support


def reproduce(is_control):
    with support.start_cluster(group_count=1) as cluster:
        first, second = (support.connect(url) for url in cluster.urls)
        first.execute("CREATE TABLE jobs (id int)")
        first.execute("BEGIN")
        first.execute("SELECT pg_advisory_xact_lock(42)")
        first.execute("SELECT count(*) FROM jobs")
        if not is_control:
            links_support.pause_node(cluster, "coordinator-0", duration_s=4)
        time.sleep(2)
        second.execute("BEGIN")
        if not support.fetch_value(second, "SELECT pg_try_advisory_xact_lock(42)"):
            return []
        try:
            if not support.fetch_value(first, "SELECT pg_try_advisory_xact_lock(42)"):
                return []
        except psycopg.OperationalError:
            return []
        holders = second.execute("SELECT pid, mode FROM pg_locks WHERE locktype = 'advisory' AND granted").fetchall()
        return [f"pg_try_advisory_xact_lock(42) returned true in two open transactions; pg_locks lists {holders}"]


support.run_reproduction(reproduce)
