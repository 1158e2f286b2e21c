"""The rows of a bulk insertion are sent with their later changes if their table leaves a stream in between.

Severity: wrong
Trigger: rare use
Promise: R1, R3
Expected: the rows that a subscriber has from PostgreSQL 15, in the stream that the table leaves and in one that keeps it.
Got: the first stream lacked the rows that were deleted later, and had the later values.
Cause: that of row_written_after_leaving_sends_net_change.py. These rows are spilled, so the data node no longer buffers their first write.
Control: the table stays in both publications.
"""

import feed_support
import support

ROW_COUNT = 20000
BEFORE = [f"INSERT INTO rates SELECT id, 0 FROM generate_series(1, {ROW_COUNT}) id", "UPDATE rates SET rate = 1 WHERE id % 2 = 0",
          "DELETE FROM rates WHERE id % 7 = 0"]
AFTER = ["SAVEPOINT purge", "DELETE FROM rates", "ROLLBACK TO purge", "UPDATE rates SET rate = 2 WHERE id % 3 = 0", "DELETE FROM rates WHERE id % 5 = 0",
         f"INSERT INTO rates SELECT id, 3 FROM generate_series(1, {2 * ROW_COUNT}) id ON CONFLICT DO NOTHING", "DELETE FROM rates WHERE id % 11 = 0"]


def apply_changes(changes):
    """Returns None if an insertion finds a row, or another change finds none."""
    rows = {}
    for kind, _, tuples in changes:
        key = (tuples.get("K") or tuples["N"])[0]
        if (rows.pop(key, None) is None) != (kind == "I"):
            return None
        if kind != "D":
            rows[key] = tuples["N"][1]
    return rows


def reproduce(is_control):
    with support.start_cluster(group_count=1, coordinator_count=1, event_loop_count=1) as cluster:
        connection = support.connect(cluster.urls[0])
        connection.execute("CREATE TABLE rates (id int PRIMARY KEY, rate int)")
        consumers, expected_rows = {}, {}
        for name in ("ending", "lasting"):
            connection.execute(f"CREATE PUBLICATION {name} FOR TABLE rates")
            connection.execute(f"SELECT pg_create_logical_replication_slot('{name}', 'pgoutput')")
        connection.execute("BEGIN")
        for name, statements in (("ending", BEFORE), ("lasting", AFTER if is_control else ["ALTER PUBLICATION ending DROP TABLE rates", *AFTER])):
            consumers[name] = feed_support.Consumer(cluster.urls[0], name, name)
            for statement in statements:
                connection.execute(statement)
            expected_rows[name] = dict(connection.execute("SELECT id::text, rate::text FROM rates").fetchall())
        connection.execute("COMMIT")
        return [f"the stream of publication {name} gives other rows" for name, consumer in consumers.items()
                if apply_changes(consumer.read_committed_changes(connection)) != expected_rows["lasting" if is_control else name]]


support.run_reproduction(reproduce)
