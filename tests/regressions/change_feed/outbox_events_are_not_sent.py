"""A row that one transaction inserts and deletes is not sent, so an outbox table, as Debezium's users write it, silently loses every event.

Open: see the known issues in README.md.
Severity: loss
Trigger: plain use
Promise: R1. docs/change-feed.md says "net change", but does not name this case, and it offers the feed to Debezium.
Expected: the consumer gets the insertion and the deletion, as from PostgreSQL.
Got: the transaction arrives with its other changes, but without the event. There is no error.
Cause: from reading the documents only: the log has one write for each key of a transaction, so the inserted values are not in it.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import feed_support
import support


def reproduce(is_control):
    with support.start_cluster(event_loop_count=1) as cluster:
        connection = support.connect(cluster.urls[0])
        connection.execute("""
            CREATE TABLE payments (id int PRIMARY KEY, amount int);
            CREATE TABLE outbox (id int PRIMARY KEY, payload text);
            CREATE PUBLICATION feed FOR TABLE payments, outbox""")
        connection.execute("SELECT pg_create_logical_replication_slot('feed', 'pgoutput')")
        with connection.transaction():
            connection.execute("INSERT INTO payments VALUES (1, 100)")
            connection.execute("INSERT INTO outbox VALUES (1, 'payment 1 is settled')")
            if not is_control:
                connection.execute("DELETE FROM outbox WHERE id = 1")
        if is_control:
            connection.execute("DELETE FROM outbox WHERE id = 1")
        changes = feed_support.Consumer(cluster.urls[1]).read_committed_changes(connection)
    outbox_changes = [(kind, tuples.get("N")) for kind, table_name, tuples in changes if table_name == "outbox"]
    expected = [("I", ("1", "payment 1 is settled")), ("D", None)]
    return [] if outbox_changes == expected else [f"the outbox's changes are {outbox_changes}, expected {expected}; all changes: {changes}"]


support.run_reproduction(reproduce)
