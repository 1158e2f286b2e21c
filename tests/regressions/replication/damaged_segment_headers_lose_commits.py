"""If one bit of the last log segment's header is flipped on each member, the group restarts without that segment's commits and serves a wrong total.

Severity: loss
Trigger: rare fault
Promise: G1, G3, O14, P2
Expected: "If all copies of a committed entry are damaged, the group stops" (src/replication/README.md, invariant 5), as it does after a flipped
bit in a frame, which is the control.
Got: 563 of 600 rows, and two accounts total 300 instead of 200, without an error.
Cause: src/replication/log_recovery.cc:33-36 skips a segment with an invalid header, so its frames do not raise known_commit_index, and lines 130-133
delete it. The member knows that its log is damaged, but votes for the shorter log. With a single segment, the founding-member file, which is never
removed, lets the members form a new, empty group (log_recovery.cc:112).
Repeats: 3 of 3 runs; control 0 of 2.
"""

import storage_support
import support

HEADER_OFFSET = 10
FRAME_OFFSET = 1000


def reproduce(is_control):
    with support.start_cluster(group_count=2, coordinator_count=1) as cluster:
        with support.connect(cluster.urls[0]) as connection:
            connection.execute("CREATE TABLE accounts (id int PRIMARY KEY, balance int, note text)")
            for first_id in range(0, 600, 20):  # This fills the first segment.
                connection.execute(f"INSERT INTO accounts SELECT generate_series({first_id}, {first_id + 19}), 100, repeat('x', 1000)")
            source_id, target_id = (storage_support.list_shard_ids(connection, "accounts", group)[0] for group in range(2))
            for _ in range(100):
                connection.execute(f"UPDATE accounts SET balance = balance - 1 WHERE id = {source_id}; UPDATE accounts SET balance = balance + 1 WHERE id = {target_id}")
        cluster.run_command("down")
        for name in storage_support.DATA_MEMBERS:
            path = storage_support.get_data_directory(cluster, name) / "log" / "000000000002.segment"
            storage_support.flip_bit(path, FRAME_OFFSET if is_control else HEADER_OFFSET)
        storage_support.start_stopped_nodes(cluster)
        result = storage_support.run_with_retries(cluster.urls[0], f"SELECT count(*), sum(balance) FILTER (WHERE id IN ({source_id}, {target_id})) FROM accounts", timeout_s=8)
        print(repr(result))
        if is_control and not isinstance(result, tuple):
            return []
        return [f"the row count and the two accounts' total are {result}; expected (600, 200)"] if result != (600, 200) else []


support.run_reproduction(reproduce)
