"""The feed sends the deleted rows of an existing table that the transaction then attaches to a published table, if another publication had it.

Severity: wrong
Trigger: rare use
Promise: R3; change-feed.md: "A publication applies from its statement on".
Expected: no change from before the statement that attaches it, and those after it.
Got: an insertion and a deletion of the deleted row.
Cause: HasStartedRoute() does not split the transaction when a committed table is attached.
Control: the deletion commits first.
"""

import feed_support
import support

ATTACHMENT = "ALTER TABLE exports ATTACH PARTITION staging FOR VALUES FROM (0) TO (10)"
DETACHMENT = "ALTER TABLE exports DETACH PARTITION staging"
TRANSIENT_ROW = "INSERT INTO staging VALUES (1, 'secret'); DELETE FROM staging WHERE id = 1"
# The statements before and from the attachment, and the kinds of the expected changes.
CASES = [(TRANSIENT_ROW, ATTACHMENT, ""),
         ("DELETE FROM staging WHERE id = 2", f"{ATTACHMENT}; INSERT INTO exports VALUES (2, 'public')", "I"),
         (f"{ATTACHMENT}; {DETACHMENT}; {TRANSIENT_ROW}", ATTACHMENT, ""),
         (f"{TRANSIENT_ROW}; DELETE FROM other_exports", f"{ATTACHMENT}; INSERT INTO exports VALUES (20, 'public')", "DI")]


def reproduce(is_control):
    violations = []
    with support.start_cluster(coordinator_count=1, event_loop_count=1) as cluster:
        connection = support.connect(cluster.urls[0])
        connection.execute("CREATE TABLE exports (id int PRIMARY KEY, name text) PARTITION BY RANGE (id)")
        connection.execute("CREATE TABLE other_exports PARTITION OF exports DEFAULT; INSERT INTO exports VALUES (20, 'public')")
        connection.execute("CREATE PUBLICATION feed FOR TABLE exports; CREATE PUBLICATION internal FOR ALL TABLES")
        connection.execute("SELECT pg_create_logical_replication_slot('feed', 'pgoutput')")
        consumer = feed_support.Consumer(cluster.urls[0])
        for earlier, later, expected_kinds in CASES:
            connection.execute("DROP TABLE IF EXISTS staging; CREATE TABLE staging (id int PRIMARY KEY, name text)")
            connection.execute("INSERT INTO staging VALUES (2, 'secret')")
            for statements in [earlier, later] if is_control else [f"{earlier}; {later}"]:
                connection.execute(statements)
            changes = consumer.read_committed_changes(connection)
            if "".join(kind for kind, _, _ in changes) != expected_kinds:
                violations.append(f"{earlier}; {later}: the stream has {changes}, expected the kinds '{expected_kinds}'")
    return violations


support.run_reproduction(reproduce)
