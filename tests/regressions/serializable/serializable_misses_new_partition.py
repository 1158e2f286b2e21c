"""Two SERIALIZABLE transactions commit a write skew if one has read a range without a partition, and the other creates and fills that partition.

Open: see the known issues in README.md.
Severity: wrong
Trigger: rare use
Promise: I6, I7; serializable.md: a writer with unlocked reads conflicts with everything if "DDL has committed" since its snapshot
Expected: one of them gets 40001, as in the control, where the partition exists already. In PostgreSQL the second waits for the first.
Got: both commit: the period is closed with a total of 0, and has an entry of 5 whose writer saw it open.
Cause: a scan whose partitions are all pruned opens no cursor, so it records no KeyAccess. src/coordinator/transaction/two_phase_commit.cc:126
  makes a commit depend on the catalog only if it has a kRead access, and BuildCommitRequest() lists no table that was only read.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import isolation_support
import support

SCHEMA = """
CREATE TABLE periods (month int PRIMARY KEY, is_closed boolean, total bigint);
INSERT INTO periods VALUES (2, false, NULL);
CREATE TABLE entries (id int, month int, amount int, PRIMARY KEY (id, month)) PARTITION BY LIST (month);
CREATE TABLE entries_1 PARTITION OF entries FOR VALUES IN (1);
"""
CREATE_PARTITION = "CREATE TABLE entries_2 PARTITION OF entries FOR VALUES IN (2)"


def reproduce(is_control):
    with support.start_cluster(group_count=2, coordinator_count=1, event_loop_count=1) as cluster:
        closer, writer = (isolation_support.connect_at_level(cluster.urls[0], "serializable") for _ in range(2))
        closer.execute(SCHEMA)
        if is_control:
            closer.execute(CREATE_PARTITION)
        closer.execute("BEGIN")
        total = support.fetch_value(closer, "SELECT coalesce(sum(amount), 0) FROM entries WHERE month = 2")
        if not is_control:
            writer.execute(CREATE_PARTITION)
        writer.execute("BEGIN")
        assert not support.fetch_value(writer, "SELECT is_closed FROM periods WHERE month = 2")
        writer.execute("INSERT INTO entries VALUES (1, 2, 5)")
        writer.execute("COMMIT")
        error = isolation_support.get_sql_state(
            lambda: closer.execute(f"UPDATE periods SET is_closed = true, total = {total} WHERE month = 2; COMMIT"))
        if error and error.startswith("40001"):
            return []
        return [f"the closure with the total {total} gave {error or 'no error'}, after an entry of 5 had committed in the open period"]


support.run_reproduction(reproduce)
