"""A transaction that truncates a published table many times fails with 54000, also if the stream omits those truncations or the table has many partitions.

Severity: needless failure
Trigger: plain use
Promise: sql.md: TRUNCATE is transactional, and the limit of a catalog change applies to the changed definitions.
Expected: the commit succeeds. The stream has each insertion in order, or the truncation and the last insertion.
Got: 54000.
Cause: that of repeated_truncation_exceeds_catalog_limit.py.
Control: three truncations.
"""

from psycopg.conninfo import make_conninfo

import feed_support
import support
from sql_support import execute_statement

COLUMNS = ", ".join(f"imported_attribute_{index} text" for index in range(200))
PARTITIONS = "; ".join(f"CREATE TABLE slice_{index} PARTITION OF slices FOR VALUES FROM ({index * 10}) TO ({index * 10 + 10})" for index in range(200))
SCHEMA = f"""
    CREATE TABLE events (id int PRIMARY KEY, {COLUMNS});
    CREATE TABLE unpublished (id int PRIMARY KEY, {COLUMNS});
    CREATE TABLE entries (id int PRIMARY KEY, {COLUMNS}) PARTITION BY RANGE (id);
    CREATE TABLE other_entries PARTITION OF entries DEFAULT;
    CREATE TABLE slices (id int PRIMARY KEY) PARTITION BY RANGE (id);
    {PARTITIONS};
    CREATE PUBLICATION feed FOR TABLE entries, slices WITH (publish_via_partition_root);
    CREATE PUBLICATION outbox FOR TABLE events WITH (publish = 'insert')"""
# The truncations of one batch, the table of its insertion, the number of batches, and whether the truncations are sent.
CASES = [("TRUNCATE unpublished; TRUNCATE events", "events", 3000, False), ("TRUNCATE other_entries", "entries", 3000, False),
         ("TRUNCATE slices", "slices", 700, True)]


def reproduce(is_control):
    violations = []
    with support.start_cluster(group_count=1, coordinator_count=1, event_loop_count=1) as cluster:
        connection = support.connect(cluster.urls[0])
        connection.execute(SCHEMA)
        connection.execute("SELECT pg_create_logical_replication_slot('feed', 'pgoutput')")
        # The consumer sends no feedback during a case, which can take over a minute on a loaded machine.
        consumer_url = make_conninfo(cluster.urls[0], options="-c wal_sender_timeout=0")
        consumer = feed_support.Consumer(consumer_url, publication_names="feed,outbox")
        for truncations, name, batch_count, is_sent in CASES:
            batch_count = 3 if is_control else batch_count
            result = execute_statement(connection, f"""
                DO $$ BEGIN FOR batch IN 1..{batch_count} LOOP {truncations}; INSERT INTO {name} (id) VALUES (batch); END LOOP; END $$""")
            actual = [f"{kind} {table_name} {tuples and tuples['N'][0]}" for kind, table_name, tuples in consumer.read_committed_changes(connection)]
            insertions = [f"I {name} {batch + 1}" for batch in range(batch_count)]
            if result != "DO" or actual != ([f"T {name} {{}}", insertions[-1]] if is_sent else insertions):
                violations.append(f"{batch_count} times {truncations} gave {result}, and {len(actual)} changes: {actual[:3]}")
    return violations


support.run_reproduction(reproduce)
