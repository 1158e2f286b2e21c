"""A transaction's writes to a table are omitted if the table is unpublished at that statement, although it is published at the commit.

Open: see the known issues in README.md.
Severity: wrong
Trigger: rare use
Promise: R3; change-feed.md: "A transaction has the net change of each row, under the table definitions and publications at its commit".
Expected: by that sentence, the insertion into a table that the transaction then publishes, and both halves of a move out of a default partition.
Got: no insertion, and no deletion, so a subscriber with the root's primary key stops at a duplicate. PostgreSQL omits them too, because it uses
  the publications at each statement. But unlike here, it then also sends the writes that precede a DETACH PARTITION or a removal from the
  publication. The feed sends only what both rules allow.
Cause: src/sql/executor/write_operators.cc:290 marks a write by the definition of its statement, and
  src/coordinator/session/replication/change_decoder.cc:161 filters again by that of the commit. CheckPublishedWrites() could refuse such DDL.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import psycopg

import feed_support
import support

SCHEMA = """
    CREATE TABLE rates (id int PRIMARY KEY);
    CREATE TABLE entries (id int, day int, PRIMARY KEY (id, day)) PARTITION BY RANGE (day);
    CREATE TABLE other_entries PARTITION OF entries DEFAULT;
    INSERT INTO entries VALUES (1, 1);
    CREATE PUBLICATION feed FOR TABLE entries WITH (publish_via_partition_root)"""
INSERT_RATE = "INSERT INTO rates VALUES (1)"
PUBLISH_RATES = "ALTER PUBLICATION feed ADD TABLE rates"
SPLIT_DEFAULT_PARTITION = """
    ALTER TABLE entries DETACH PARTITION other_entries;
    CREATE TABLE entries_1 PARTITION OF entries FOR VALUES FROM (1) TO (2);
    WITH moved AS (DELETE FROM other_entries RETURNING *) INSERT INTO entries SELECT * FROM moved;
    ALTER TABLE entries ATTACH PARTITION other_entries DEFAULT"""


def reproduce(is_control):
    violations = []
    cases = [(f"{PUBLISH_RATES}; {INSERT_RATE}", ["I"])] if is_control else [
        (f"{INSERT_RATE}; {PUBLISH_RATES}", ["I"]), (SPLIT_DEFAULT_PARTITION, ["D", "I"])]
    with support.start_cluster(event_loop_count=1) as cluster:
        connection = support.connect(cluster.urls[0])
        connection.execute(SCHEMA)
        connection.execute("SELECT pg_create_logical_replication_slot('feed', 'pgoutput')")
        consumer = feed_support.Consumer(cluster.urls[1])
        for statements, expected_kinds in cases:
            try:
                connection.execute(statements)
            except psycopg.errors.FeatureNotSupported:
                continue
            changes = consumer.read_committed_changes(connection)
            if [kind for kind, _, _ in changes] != expected_kinds:
                violations.append(f"the stream has {changes}, expected the kinds {expected_kinds}, for: {' '.join(statements.split())}")
    return violations


support.run_reproduction(reproduce)
