"""The feed sends the deleted rows of a new table that joins its publication later in the transaction, if another publication had the table at the deletion.

Open: see docs/known-issues.md.
Severity: wrong
Trigger: rare use
Promise: R3; change-feed.md: "A publication applies from its statement on".
Expected: only the insertion of the remaining row.
Got: also an insertion and a deletion of the deleted row.
Cause: the other publication needs that transient row, and its log record does not say which publications had the table.
Control: there is no other publication.
"""

import feed_support
import support


def reproduce(is_control):
    with support.start_cluster(coordinator_count=1, event_loop_count=1) as cluster:
        connection = support.connect(cluster.urls[0])
        connection.execute("CREATE PUBLICATION feed")
        if not is_control:
            connection.execute("CREATE PUBLICATION internal FOR ALL TABLES")
        connection.execute("SELECT pg_create_logical_replication_slot('feed', 'pgoutput')")
        consumer = feed_support.Consumer(cluster.urls[0])
        connection.execute("""
            CREATE TABLE exports (id int PRIMARY KEY, name text); INSERT INTO exports VALUES (1, 'public'), (2, 'secret');
            DELETE FROM exports WHERE id = 2; ALTER PUBLICATION feed ADD TABLE exports""")
        changes = consumer.read_committed_changes(connection)
    expected = [("I", "exports", {"N": ("1", "public")})]
    return [] if changes == expected else [f"the stream has {changes}, expected {expected}"]


support.run_reproduction(reproduce)
