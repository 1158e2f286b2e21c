"""An idle listener that was over 16 MiB behind does not get the remaining notifications after it has caught up, and is not disconnected either.

Open: see the known issues in README.md.
Severity: hang
Trigger: rare use
Promise: F13, F14; applications.md: a listener receives the notifications of committed transactions, or is disconnected at 32 MiB.
Expected: all 4,200 notifications, as in PostgreSQL.
Got: about 3,000. The others arrive only with a later notification or query, which a listener that waits for work may never have.
Cause: src/coordinator/session/protocol/notifications.cc:49 leaves them in queued_notifications_ while the socket has 16 MiB queued, and nothing
  sends that queue when the socket drains.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import select
import time

import psycopg2

import support

TRANSACTION_COUNT = 30
NOTIFICATIONS_PER_TRANSACTION = 140  # About 1 MB.


def read_notifications(listener, timeout_s):
    """Reads into listener.notifies until the socket has been silent for timeout_s."""
    while select.select([listener], [], [], timeout_s)[0]:
        listener.poll()


def reproduce(is_control):
    with support.start_cluster(event_loop_count=1) as cluster:
        sender = support.connect(cluster.urls[0])
        listener = psycopg2.connect(cluster.urls[1])
        listener.autocommit = True
        listener.cursor().execute("LISTEN jobs")
        for _ in range(TRANSACTION_COUNT):
            sender.execute(f"SELECT pg_notify('jobs', id || repeat('x', 7000)) FROM generate_series(1, {NOTIFICATIONS_PER_TRANSACTION}) AS id")
            if is_control:
                read_notifications(listener, timeout_s=0.05)
        time.sleep(1)
        read_notifications(listener, timeout_s=5)
        expected_count = TRANSACTION_COUNT * NOTIFICATIONS_PER_TRANSACTION
        if len(listener.notifies) != expected_count:
            return [f"the listener has {len(listener.notifies)} of {expected_count} notifications after 5 s of silence"]
    return []


support.run_reproduction(reproduce)
