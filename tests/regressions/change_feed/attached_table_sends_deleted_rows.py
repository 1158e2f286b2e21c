"""The feed sends the deleted rows of an existing table that the transaction then attaches to a published table, if another publication had it.

Open: see docs/known-issues.md.
Severity: wrong
Trigger: rare use
Promise: R3; change-feed.md: "A publication applies from its statement on".
Expected: no change, because the row was deleted before the publication had the table.
Got: an insertion and a deletion of the deleted row.
Cause: HasStartedRoute() does not split the transaction when a committed table is attached.
Control: the deletion commits first.
"""

import feed_support
import support


def reproduce(is_control):
    with support.start_cluster(coordinator_count=1, event_loop_count=1) as cluster:
        connection = support.connect(cluster.urls[0])
        connection.execute("CREATE TABLE exports (id int PRIMARY KEY, name text) PARTITION BY RANGE (id)")
        connection.execute("CREATE TABLE staging (id int PRIMARY KEY, name text)")
        connection.execute("CREATE PUBLICATION feed FOR TABLE exports; CREATE PUBLICATION internal FOR ALL TABLES")
        connection.execute("SELECT pg_create_logical_replication_slot('feed', 'pgoutput')")
        consumer = feed_support.Consumer(cluster.urls[0])
        deletion = "INSERT INTO staging VALUES (1, 'secret'); DELETE FROM staging"
        attachment = "ALTER TABLE exports ATTACH PARTITION staging FOR VALUES FROM (0) TO (10)"
        for statements in [deletion, attachment] if is_control else [f"{deletion}; {attachment}"]:
            connection.execute(statements)
        changes = consumer.read_committed_changes(connection)
    return [f"the stream has {changes}, expected no change"] if changes else []


support.run_reproduction(reproduce)
