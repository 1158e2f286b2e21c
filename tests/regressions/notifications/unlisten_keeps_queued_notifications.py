"""A notification that has arrived during a transaction is delivered although that transaction has run UNLISTEN.

Severity: wrong
Trigger: rare use
Promise: F13; as in PostgreSQL, UNLISTEN takes effect at the commit, before the session receives what it has queued.
Expected: only the notification of the remaining channel.
Got: both.
Cause: Session::ApplyChannelCommands() left queued_notifications_ unchanged.
"""

import psycopg2

import support


def reproduce(is_control):
    with support.start_cluster(coordinator_count=1, event_loop_count=1) as cluster:
        listener = psycopg2.connect(cluster.urls[0])
        cursor = listener.cursor()
        cursor.execute("LISTEN jobs; LISTEN alerts")
        listener.commit()
        cursor.execute("SELECT 1" if is_control else "UNLISTEN jobs")
        support.connect(cluster.urls[0]).execute("NOTIFY jobs; NOTIFY alerts")
        listener.commit()
        support.wait_until(lambda: listener.poll() or listener.notifies)
        channels = [notification.channel for notification in listener.notifies]
    expected = ["jobs", "alerts"] if is_control else ["alerts"]
    return [] if channels == expected else [f"the listener has notifications of {channels}, expected {expected}"]


support.run_reproduction(reproduce)
