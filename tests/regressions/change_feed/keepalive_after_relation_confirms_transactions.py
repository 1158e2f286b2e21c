"""A keepalive after a Relation message advances the slot of a psycopg2 consumer past transactions that it has not confirmed.

Severity: loss
Trigger: plain use
Promise: R2: a slot repeats the transactions that its consumer has not confirmed.
Expected: a consumer that has confirmed nothing gets both transactions again after it reconnects, as from PostgreSQL 15.
Got: confirmed_flush_lsn has passed the first transaction, and it is never sent again.
Cause: ChangeStream::WriteMessages() adds a keepalive with sent_lsn_ after any message that completes 64 KiB, also after a Relation or Type message, whose position is 0. psycopg2 takes a keepalive's position as flushed if the application has confirmed the position of the last message, and 0 always counts as confirmed.
Control: the first row is shorter, so that no keepalive follows the Relation message.
"""

import feed_support
import support


def list_lost_transactions(url, payload_size):
    connection = support.connect(url)
    connection.execute("CREATE TABLE documents (id int PRIMARY KEY, payload text)")
    connection.execute(f"CREATE TABLE orders (id int PRIMARY KEY, {', '.join(f'attribute_{index} int' for index in range(30))})")
    connection.execute("CREATE PUBLICATION feed FOR TABLE documents, orders")
    connection.execute("SELECT pg_create_logical_replication_slot('feed', 'pgoutput')")
    consumer = feed_support.Consumer(url)
    connection.execute(f"INSERT INTO documents VALUES (1, repeat('x', {payload_size}))")
    first_lsn = feed_support.parse_lsn(support.fetch_value(connection, "SELECT pg_current_wal_lsn()::text"))
    changes = consumer.read_committed_changes(connection)
    connection.execute("INSERT INTO orders VALUES (1)")
    changes += consumer.read_committed_changes(connection)
    assert [table_name for _, table_name, _ in changes] == ["documents", "orders"]
    slot_query = "SELECT confirmed_flush_lsn::text FROM pg_replication_slots"
    support.wait_until(lambda: feed_support.parse_lsn(support.fetch_value(connection, slot_query)) >= first_lsn, 5)
    consumer.connection.close()
    assert support.wait_until(lambda: not support.fetch_value(connection, "SELECT active FROM pg_replication_slots"), 30)
    repeated_changes = feed_support.Consumer(url).read_committed_changes(connection)
    return [f"the unconfirmed insertion into {change[1]} is not repeated" for change in changes if change not in repeated_changes]


def reproduce(is_control):
    with support.start_cluster(coordinator_count=1, event_loop_count=1) as cluster:
        # With 65,000 bytes, the Relation message of orders spans the stream's offset 65,536.
        return list_lost_transactions(cluster.urls[0], payload_size=60_000 if is_control else 65_000)


support.run_reproduction(reproduce)
