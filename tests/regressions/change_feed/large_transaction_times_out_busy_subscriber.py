"""A large transaction has no keepalives while its consumer is busy, so a consumer that needs over wal_sender_timeout for it is disconnected each time, and never gets past it.

Open: see the known issues in README.md.
Severity: hang
Trigger: plain use
Promise: R1, R2; change-feed.md: "A coordinator speaks PostgreSQL 15's logical replication protocol".
Expected: as PostgreSQL does after half of the timeout, the stream asks for a reply within the transaction, and the consumer receives its commit.
Got: no keepalive arrives between Begin and Commit, and the stream ends with "terminating connection due to replication timeout", although the
  consumer reads all the time. PostgreSQL's apply worker reports only when it is asked or finds its socket empty, so a subscription restarts
  the transaction again and again: with the default timeout and 500,000 rows at 2,500 a second, 5 times in 330 s, without a commit. The
  consumer here does the same, without the chance of an empty socket. It passes with PostgreSQL 15 as the publisher.
Cause: src/coordinator/session/replication/change_stream.cc:213, SendKeepalive() does nothing while the connection is congested, and SendOutput()
  at line 191 writes a keepalive only after a commit. It should add one to the next output of any kind.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import select
import time

import psycopg2

import feed_support
import support

ROW_COUNT = 100_000
ROWS_PER_SECOND = 5000
TIMEOUT_S = 8


def count_received_rows(url):
    """Reads at ROWS_PER_SECOND. psycopg2 answers each keepalive that asks for a reply."""
    cursor = feed_support.connect_for_replication(url, options=f"-c wal_sender_timeout={TIMEOUT_S}s").cursor()
    cursor.start_replication("feed", options={"proto_version": "1", "publication_names": "feed"}, status_interval=3600)
    row_count = 0
    deadline = time.monotonic() + 90
    try:
        while time.monotonic() < deadline:
            message = cursor.read_message()
            if message is None:
                select.select([cursor], [], [], 0.1)
            elif message.payload.startswith(b"I"):
                row_count += 1
                if row_count % 100 == 0:
                    time.sleep(100 / ROWS_PER_SECOND)
            elif message.payload.startswith(b"C") and row_count == ROW_COUNT:
                return row_count, None
    except psycopg2.Error as error:
        return row_count, str(error).splitlines()[0]
    return row_count, "no commit within 90 s"


def reproduce(is_control):
    with support.start_cluster(event_loop_count=1) as cluster:
        connection = support.connect(cluster.urls[0])
        connection.execute("CREATE TABLE events (id int PRIMARY KEY, payload text); CREATE PUBLICATION feed FOR TABLE events")
        connection.execute("SELECT pg_create_logical_replication_slot('feed', 'pgoutput')")
        transaction_row_count = 1000 if is_control else ROW_COUNT
        for first_id in range(0, ROW_COUNT, transaction_row_count):
            connection.execute("INSERT INTO events SELECT id, repeat('x', 2000) FROM generate_series(%s::int, %s::int) AS id",
                               [first_id, first_id + transaction_row_count - 1])
        row_count, error = count_received_rows(cluster.urls[1])
        return [f"the stream ended after {row_count} of {ROW_COUNT} rows: {error}"] if error else []


support.run_reproduction(reproduce)
