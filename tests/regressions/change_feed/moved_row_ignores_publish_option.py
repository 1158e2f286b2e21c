"""With `publish = 'insert, update'`, an UPDATE of the distribution column is sent as a bare insertion, which stops the subscriber with a duplicate key.

Open: see the known issues in README.md.
Severity: wrong
Trigger: rare use
Promise: R1, R3; change-feed.md supports `publish`, and such an update "is a deletion and an insertion".
Expected: the subscriber has the updated row, as from PostgreSQL, and as for an update that is split because of a unique key, whose two halves
  are both sent if updates are published.
Got: without 'delete', only the insertion is sent, and the apply worker fails on it forever. Without 'insert', only the deletion is sent, and
  the subscriber silently loses a row that was merely updated.
Cause: src/sql/executor/write_operators.cc:322 logs a moved row as an unrelated deletion and insertion, and
  src/coordinator/session/replication/change_decoder.cc:179 and :197 filter each half by its own action instead of by 'update'.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import feed_support
import support

ACTIONS = {"archived_orders": "insert, update", "tracked_orders": "update, delete"}


def reproduce(is_control):
    violations = []
    with support.start_cluster(event_loop_count=1) as cluster, feed_support.start_subscriber() as subscriber:
        publisher = support.connect(cluster.urls[0])
        for table, actions in ACTIONS.items():
            create_table = f"CREATE TABLE {table} (id int PRIMARY KEY, customer_id int NOT NULL)"
            subscriber.connection.execute(create_table)
            publisher.execute(f"{create_table} DISTRIBUTE BY HASH ({'id' if is_control else 'customer_id'}); INSERT INTO {table} VALUES (1, 7)")
            publisher.execute(f"CREATE PUBLICATION {table} FOR TABLE {table} WITH (publish = '{actions}')")
            assert subscriber.create_subscription(cluster.urls[1], table) is None
            publisher.execute(f"UPDATE {table} SET customer_id = 8")
            if difference := subscriber.find_difference(publisher, f"TABLE {table}", timeout_s=5):
                violations.append(f"publish = '{actions}': {difference}")
            subscriber.connection.execute("DROP SUBSCRIPTION feed")
            subscriber.log_path.write_text("")
    return violations


support.run_reproduction(reproduce)
