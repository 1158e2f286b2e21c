"""UNLISTEN discards the unsent part of an earlier burst of notifications to an idle listener, without an error.

Severity: promise
Trigger: rare use
Promise: applications.md: "A listener on any coordinator receives the notifications of committed transactions, between its own transactions."
Expected: all 2,000 notifications, which were committed while the session was listening and idle, as in PostgreSQL 15 and in release 3f5e11b6.
Got: 10 to 560.
Cause: NotificationHub sends a burst in parts, as fast as the client reads, and the session handles its next command meanwhile.
    Listener::RemoveChannel() then discards them. The control sends a SELECT before the UNLISTEN.
Repeats: every run.
"""

import select

import support
from ddl_support import open_sessions

NOTIFICATION_COUNT = 2000


def reproduce(is_control):
    notifications = []
    with open_sessions() as (cluster, sender, _):
        listener = support.connect(cluster.urls[0])
        listener.add_notify_handler(notifications.append)
        listener.execute("LISTEN events")
        sender.execute(f"SELECT count(pg_notify('events', n || repeat('x', 7000))) FROM generate_series(1, {NOTIFICATION_COUNT}) n")
        # The coordinator queues all notifications of a transaction before it sends the first one.
        select.select([listener.fileno()], [], [], 60)
        if is_control:
            listener.execute("SELECT")
        listener.execute("UNLISTEN events")
        listener.execute("SELECT")
    return [] if len(notifications) == NOTIFICATION_COUNT else [f"received {len(notifications)} of {NOTIFICATION_COUNT} notifications"]


support.run_reproduction(reproduce)
