"""VACUUM FULL never ends while a replication slot exists, although its consumer has confirmed every commit.

Open: see the known issues in README.md.
Severity: hang
Trigger: plain use
Promise: applications.md: VACUUM FULL waits for "an archive or replication slot that is behind".
Expected: with a subscriber that has confirmed the current position, VACUUM FULL ends in about 3 s, as it does without a slot.
Got: it still reports "holds its log for the archive or a replication slot" after 30 s, so the deleted row is never erased. It ends once the
  slot is dropped, which costs the subscriber a new copy.
Cause: src/datanode/slot_hold_keeper.cc:53, NeedsMark(). A hold advances only to a mark, and a new mark needs slot_backlog_mb / 64 = 64 MiB of
  further log on that group. An erasure does not request one, so src/replication/eraser.cc:84 waits until every group has had that many writes.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import psycopg

import feed_support
import support

CREATE_TABLE = "CREATE TABLE customers (id int PRIMARY KEY, name text)"
TIMEOUT_S = 30


def reproduce(is_control):
    with support.start_cluster(event_loop_count=1) as cluster, feed_support.start_subscriber() as subscriber:
        publisher = support.connect(cluster.urls[0])
        publisher.execute(f"{CREATE_TABLE}; CREATE PUBLICATION feed FOR TABLE customers")
        subscriber.connection.execute(CREATE_TABLE)
        assert subscriber.create_subscription(cluster.urls[1]) is None
        publisher.execute("INSERT INTO customers VALUES (1, 'erased'), (2, 'kept')")
        publisher.execute("DELETE FROM customers WHERE id = 1")
        assert subscriber.find_difference(publisher, "TABLE customers") is None
        assert support.wait_until(lambda: support.fetch_value(
            publisher, "SELECT bool_and(confirmed_flush_lsn = pg_current_wal_lsn()) FROM pg_replication_slots"))
        if is_control:
            subscriber.connection.execute("DROP SUBSCRIPTION feed")

        notices = []
        publisher.add_notice_handler(lambda notice: notices.append(notice.message_primary))
        publisher.execute(f"SET statement_timeout = '{TIMEOUT_S}s'")
        try:
            publisher.execute("VACUUM FULL customers")
        except psycopg.errors.QueryCanceled:
            return [f"VACUUM FULL has not ended after {TIMEOUT_S} s, although no slot is behind: {notices[-1:]}"]
    return []


support.run_reproduction(reproduce)
