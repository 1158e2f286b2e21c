"""A dropped table's insertions are sent after the truncation of the table that has taken its name, so a subscriber keeps them or stops at a duplicate key.

Severity: wrong
Trigger: plain use
Promise: R1, R3: a subscriber only passes through states that the cluster had.
Expected: the subscriber has only the row that follows the truncation, as with PostgreSQL 15.
Got: it also has the row of the dropped table.
Cause: RouteTracker::PrecedesSentTruncation() compares table IDs, but a subscriber identifies a table by its name, and truncations are sent first.
"""

import feed_support
import support


def reproduce(is_control):
    with support.start_cluster(group_count=1, coordinator_count=1, event_loop_count=1) as cluster:
        connection = support.connect(cluster.urls[0])
        connection.execute("CREATE TABLE rates (id int PRIMARY KEY); CREATE TABLE new_rates (id int PRIMARY KEY);"
                           "CREATE PUBLICATION feed FOR TABLE rates, new_rates")
        connection.execute("SELECT pg_create_logical_replication_slot('feed', 'pgoutput')")
        consumer = feed_support.Consumer(cluster.urls[0])
        replacement = [] if is_control else ["DROP TABLE rates", "ALTER TABLE new_rates RENAME TO rates"]
        for statement in ["BEGIN", "INSERT INTO rates VALUES (1)", *replacement, "TRUNCATE rates", "INSERT INTO rates VALUES (2)", "COMMIT"]:
            connection.execute(statement)
        rows = []
        for kind, _, tuples in consumer.read_committed_changes(connection):
            rows = [] if kind == "T" else rows + [tuples["N"]]
        return [] if rows == [("2",)] else [f"the subscriber has {rows}, expected [('2',)]"]


support.run_reproduction(reproduce)
