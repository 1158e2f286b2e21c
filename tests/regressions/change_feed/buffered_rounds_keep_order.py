"""The rounds of a transaction that exceed one RoundBuffer arrive whole and in order.

Severity: wrong
Trigger: rare use
Promise: docs/change-feed.md: the net changes before a truncation that is not sent arrive before those after it.
Expected: the rows of each batch in the order of the batches, and none that a savepoint has rolled back.
Cause: none. It covers the fix of repeated_truncation_stalls_stream with rounds that are spilled, evicted, or larger than the buffer.
Control: the batches have one row each.
"""

import itertools

import feed_support
import support

ROW_COUNTS = [1, 3000, 1, 3000, 3000, 3000, 10000, 1, 3000, 1]


def reproduce(is_control):
    row_counts = [1] * len(ROW_COUNTS) if is_control else ROW_COUNTS
    with support.start_cluster(coordinator_count=1, event_loop_count=1) as cluster:
        connection = support.connect(cluster.urls[0])
        connection.execute("CREATE TABLE outbox (id int PRIMARY KEY, batch int, payload text)")
        connection.execute("CREATE PUBLICATION feed FOR TABLE outbox WITH (publish = 'insert, delete')")
        connection.execute("SELECT pg_create_logical_replication_slot('feed', 'pgoutput')")
        insertion = "INSERT INTO outbox SELECT id, {}, repeat('x', 1000) FROM generate_series(1, {}) id"
        expected_runs = []
        connection.execute("BEGIN")
        for batch, row_count in enumerate(row_counts):
            connection.execute("TRUNCATE outbox; SAVEPOINT attempt")
            connection.execute(insertion.format(-1, row_count))
            connection.execute("ROLLBACK TO attempt; RELEASE attempt")
            connection.execute(insertion.format(batch, row_count + 1))
            connection.execute("DELETE FROM outbox WHERE id = 1")
            expected_runs += [(("I", str(batch)), 1), (("D", None), 1), (("I", str(batch)), row_count)]
        connection.execute("COMMIT")
        changes = feed_support.Consumer(cluster.urls[0]).read_committed_changes(connection)
        labels = [(kind, tuples["N"][1] if kind == "I" else None) for kind, _, tuples in changes]
        runs = [(label, len(list(run))) for label, run in itertools.groupby(labels)]
        return [] if runs == expected_runs else [f"the stream has the runs {runs}, expected {expected_runs}"]


support.run_reproduction(reproduce)
