"""A bulk write fails with 54000 if its row trigger notifies with a constant payload, although the transaction would send one notification.

Severity: needless failure
Trigger: plain use
Promise: docs/applications.md: a transaction sends at most 16 MiB. Equal notifications of a transaction are sent once.
Expected: the INSERT of 250,000 rows commits, and the listener gets one notification, as in PostgreSQL 15.
Got: 54000, "the notifications of a transaction exceed the limit of 16777216 bytes".
Cause: ChannelCommands::Add() (src/coordinator/session/state/channel_commands.h) stores and counts every duplicate.
    Only Session::ApplyChannelCommands() removes them, after the commit.
Control: the trigger is for each statement.
"""

import psycopg

import support

ROW_COUNT = 250_000


def reproduce(is_control):
    with support.start_cluster(group_count=1, coordinator_count=1, event_loop_count=1) as cluster:
        writer, listener = support.connect(cluster.urls[0]), support.connect(cluster.urls[0])
        writer.execute(f"""
            CREATE TABLE jobs (id int PRIMARY KEY);
            CREATE FUNCTION notify_workers() RETURNS trigger LANGUAGE plpgsql AS $$
            BEGIN PERFORM pg_notify('table_changes', TG_TABLE_NAME); RETURN NULL; END $$;
            CREATE TRIGGER notify_workers AFTER INSERT ON jobs FOR EACH {'STATEMENT' if is_control else 'ROW'} EXECUTE FUNCTION notify_workers()""")
        payloads = []
        listener.add_notify_handler(lambda notification: payloads.append(notification.payload))
        listener.execute("LISTEN table_changes")
        try:
            # The duplicate of a notification that was rolled back counts.
            writer.execute("BEGIN; SAVEPOINT undone; NOTIFY table_changes, 'jobs'; ROLLBACK TO undone")
            writer.execute(f"INSERT INTO jobs SELECT generate_series(1, {ROW_COUNT})")
            writer.execute("SAVEPOINT undone; NOTIFY table_changes, 'jobs'; ROLLBACK TO undone; NOTIFY table_changes, 'jobs'; COMMIT")
        except psycopg.errors.ProgramLimitExceeded as error:
            return [f"the INSERT of {ROW_COUNT} rows got {error.sqlstate}: {error.diag.message_primary}"]
        support.wait_until(lambda: listener.execute("SELECT 1") and payloads)
        return [] if payloads == ["jobs"] else [f"got {len(payloads)} notifications, expected 1"]


support.run_reproduction(reproduce)
