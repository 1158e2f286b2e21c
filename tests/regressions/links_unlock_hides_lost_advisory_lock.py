"""pg_advisory_unlock() returns true for a lock that another session took during a pause of the coordinator, and the holder gets no error.

Open: see the known issues in README.md.
Severity: wrong
Trigger: ordinary fault
Promise: G1, G27 (docs/locks.md: "the connections that held session-level locks are closed with 08006")
Expected: 08006, 40001 or false, so that the client learns that its critical section overlapped another one.
Got: the unlock returns true, COMMIT succeeds, and the connection stays open.
Cause: Request::Release() removes the request, with its on_loss callback, before the manager has answered. The expiry then counts the
release as applied (src/coordinator/transaction/global_lock_client.cc:18-26, 72). Inside a transaction block, no earlier step of the call needs the manager.
Repeats: 2 of 2 runs; control 0 of 1.
"""

import signal
import threading

import psycopg

import support


def reproduce(is_control):
    with support.start_cluster(group_count=1) as cluster:
        first, second = support.connect(cluster.urls[0], autocommit=False), support.connect(cluster.urls[1])
        first.execute("SELECT pg_advisory_lock(42)")
        coordinator = cluster.get_nodes(name="coordinator-0")[0]
        if not is_control:
            cluster.send_signal(coordinator, signal.SIGSTOP)
        is_taken_over = support.wait_until(lambda: support.fetch_value(second, "SELECT pg_try_advisory_lock(42)"), timeout_s=10)
        threading.Timer(0.5, cluster.send_signal, (coordinator, signal.SIGCONT)).start()
        try:
            was_held = support.fetch_value(first, "SELECT pg_advisory_unlock(42)")
            first.commit()
            first.execute("SELECT 1")
        except psycopg.OperationalError:
            return []
        return ["pg_advisory_unlock(42) returned true while another session held the lock"] if was_held and is_taken_over else []


support.run_reproduction(reproduce)
