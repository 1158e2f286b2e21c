"""After a publication is replaced by renaming, a running stream still sends the tables of the renamed one.

Open: see the known issues in README.md.
Severity: wrong
Trigger: rare use
Promise: R3; change-feed.md: a transaction's changes are those "under the table definitions and publications at its commit".
Expected: as in PostgreSQL, a stream of the publication "feed" has only the tables of the publication that has this name.
Got: it also has the changes of a table that is only in "old_feed", until the consumer reconnects.
Cause: src/coordinator/session/replication/change_decoder.cc:36, FindRoute() accepts a publication by its name or by the ID that the name had
  when the stream started. The ID is meant for earlier commits, but also applies to later ones.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import feed_support
import support


def reproduce(is_control):
    with support.start_cluster(event_loop_count=1) as cluster:
        connection = support.connect(cluster.urls[0])
        connection.execute("CREATE TABLE orders (id int); CREATE TABLE salaries (id int); CREATE PUBLICATION feed FOR TABLE orders, salaries")
        connection.execute("SELECT pg_create_logical_replication_slot('feed', 'pgoutput')")
        consumer = feed_support.Consumer(cluster.urls[1])
        removal = "DROP PUBLICATION feed" if is_control else "ALTER PUBLICATION feed RENAME TO old_feed"
        connection.execute(f"{removal}; CREATE PUBLICATION feed FOR TABLE orders")
        connection.execute("INSERT INTO orders VALUES (1); INSERT INTO salaries VALUES (1)")
        table_names = sorted(table_name for _, table_name, _ in consumer.read_committed_changes(connection))
        return [] if table_names == ["orders"] else [f"the stream has changes of {table_names}, expected only orders"]


support.run_reproduction(reproduce)
