"""A transaction's changes never reach the feed if it removes their table from the publication, alters it, and adds it again.

Open: see the known issues in README.md.
Severity: loss
Trigger: rare use
Promise: docs/change-feed.md, "the net change of each row, under the table definitions and publications at its commit"
Expected: the update and the deletion, as in PostgreSQL, or the documented 0A000 of the ALTER TABLE.
Got: the transaction commits, and the stream has no change, although the table is published before and after it.
Cause: CheckPublishedWrites() (src/sql/ddl/publications.cc:208) compares the catalogs before and after one statement, and skips a table
  that is unpublished at that statement. It should compare the definition under which the transaction wrote with the current one.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import design_support
import feed_support
import support

SCHEMA = """
CREATE TABLE accounts (id int PRIMARY KEY, balance int);
CREATE TABLE holds (id int PRIMARY KEY, amount int);
INSERT INTO accounts VALUES (1, 100);
INSERT INTO holds VALUES (1, 10);
CREATE PUBLICATION feed FOR TABLE accounts, holds;
"""
# The table, the write, the kind of its change, and the action of ALTER TABLE.
CASES = [
    ("accounts", "UPDATE accounts SET balance = 50", "U", "ALTER balance TYPE numeric"),
    ("holds", "DELETE FROM holds", "D", "REPLICA IDENTITY NOTHING"),
]


def reproduce(is_control):
    violations = []
    with support.start_cluster(coordinator_count=1, event_loop_count=1) as cluster:
        connection = support.connect(cluster.urls[0])
        connection.execute(SCHEMA)
        connection.execute("SELECT pg_create_logical_replication_slot('feed', 'pgoutput')")
        consumer = feed_support.Consumer(cluster.urls[0])
        for table, write, kind, action in CASES:
            statements = [write, f"ALTER PUBLICATION feed DROP TABLE {table}", *([] if is_control else [f"ALTER TABLE {table} {action}"]),
                          f"ALTER PUBLICATION feed ADD TABLE {table}"]
            sql_state = design_support.run_statements(connection, ["BEGIN", *statements, "COMMIT"])
            changes = consumer.read_committed_changes(connection)
            expected_changes = [] if sql_state == "0A000" else [(kind, table)]
            if [change[:2] for change in changes] != expected_changes:
                violations.append(f"{'; '.join(statements)}: the stream has {changes}, expected {expected_changes}")
    return violations


support.run_reproduction(reproduce)
