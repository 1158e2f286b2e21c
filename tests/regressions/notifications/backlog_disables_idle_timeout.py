"""idle_session_timeout does not end a listener that sends a message and does not read its backlog of notifications.

Severity: promise
Trigger: rare use
Promise: docs/clients.md: idle_session_timeout ends the session.
Expected: the session ends, as in 3f5e11b6.
Got: it stays, both before its next statement and after its COMMIT.
Cause: Session::SendUndeliveredNotifications() waited for the client without its timeout.
"""

import os
import struct

import support
from ddl_support import open_sessions

BURST = "SELECT count(pg_notify('events', n || repeat('x', 7000))) FROM generate_series(1, 2000) n"


def reproduce(is_control):
    violations = []
    with open_sessions(1) as (cluster, sender):
        for statement_before_burst, statement_after_burst in [("SELECT", "SELECT"), ("BEGIN", "COMMIT")]:
            listener = support.connect(cluster.urls[0], sslmode="disable")
            listener.execute("LISTEN other_events" if is_control else "LISTEN events")
            count_query = f"SELECT count(*) FROM pg_stat_activity WHERE pid = {support.fetch_value(listener, 'SELECT pg_backend_pid()')}"
            listener.execute(f"SET idle_session_timeout = '4s'; {statement_before_burst}")
            sender.execute(BURST)
            if support.fetch_value(sender, count_query) == 1:
                # libpq would read the backlog.
                body = statement_after_burst.encode() + b"\0"
                os.write(listener.fileno(), b"Q" + struct.pack("!i", len(body) + 4) + body)
            if not support.wait_until(lambda: support.fetch_value(sender, count_query) == 0, timeout_s=20):
                violations.append(f"the session has outlived its timeout after {statement_after_burst}")
    return violations


support.run_reproduction(reproduce)
