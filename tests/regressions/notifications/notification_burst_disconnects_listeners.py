"""If a few large transactions with notifications commit together, all listeners of the other coordinators get 57P01, without any fault and on any channel.

Open: see the known issues in README.md.
Severity: promise
Trigger: rare use
Promise: F13; F14; docs/applications.md lists the cases in which listeners are disconnected, and this is none of them
Expected: each transaction is within its 16 MiB, and the listener has no undelivered notification, so it stays connected.
Got: "terminating connection because notifications from another coordinator may have been lost".
Cause: SessionDirectory::PublishNotifications() (src/coordinator/session/host/session_directory.cc:98) closes the link to a healthy coordinator, with its queued
  notifications, as soon as 32 MiB are unanswered. It neither delays the senders nor considers how long they have been unanswered.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import time

import stress_support
import support

SENDER_COUNT = 6


def reproduce(is_control):
    with stress_support.start_single_loop_cluster(coordinator_count=2) as cluster:
        listener = support.connect(cluster.urls[1])
        listener.execute("LISTEN configuration_changed")
        senders = [support.connect(cluster.urls[0]) for _ in range(SENDER_COUNT)]
        for sender in senders:
            sender.execute("BEGIN; SELECT count(pg_notify('documents', id || repeat('x', 7000))) FROM generate_series(1, 2000) id")
        for sender in senders:
            sender.pgconn.send_query(b"COMMIT")
            time.sleep(1 if is_control else 0)
        time.sleep(3)
        error = stress_support.try_execute(listener, "SELECT 1")
        return [f"the listener of another channel was disconnected: {error}"] if error else []


support.run_reproduction(reproduce)
