"""The writes to a published table are omitted if their transaction creates and drops it, and so is the truncation of a new table whose name is new.

Severity: wrong
Trigger: rare use
Promise: R1, R3; change-feed.md: the changes of a table that leaves a stream are sent.
Expected: the changes that PostgreSQL 15 sends. A subscriber can have the table from before an earlier DROP TABLE.
Got: no change, or the insertion without the truncation.
Cause: RouteTracker (src/coordinator/session/replication/stream_routes.cc) assumed that no consumer has such a table.
Control: the table is created in an earlier transaction.
"""

import feed_support
import support

CREATE = "CREATE TABLE batch (id int PRIMARY KEY)"
INSERT = "INSERT INTO batch VALUES (1)"
DROP = "DROP TABLE batch"
INSERTION, TRUNCATION = ("I", "batch", {"N": ("1",)}), ("T", "batch", {})
CASES = [([INSERT, DROP], [INSERTION]), (["TRUNCATE batch", INSERT, DROP], [TRUNCATION, INSERTION]), (["TRUNCATE batch", INSERT], [TRUNCATION, INSERTION])]


def reproduce(is_control):
    violations = []
    with support.start_cluster(group_count=1, coordinator_count=1, event_loop_count=1) as cluster:
        connection = support.connect(cluster.urls[0])
        connection.execute("CREATE PUBLICATION feed FOR ALL TABLES")
        connection.execute("SELECT pg_create_logical_replication_slot('feed', 'pgoutput')")
        consumer = feed_support.Consumer(cluster.urls[0])
        for statements, expected in CASES:
            for statement in [*([CREATE, "BEGIN"] if is_control else ["BEGIN", CREATE]), *statements, "COMMIT"]:
                connection.execute(statement)
            actual = consumer.read_committed_changes(connection)
            if actual != expected:
                violations.append(f"{'; '.join(statements)}: got {actual}, expected {expected}")
    return violations


support.run_reproduction(reproduce)
