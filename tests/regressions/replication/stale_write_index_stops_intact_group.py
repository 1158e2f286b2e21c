"""After a group has recovered from two lost directories with all its commits, the next commit stops it permanently with XX001.

Severity: crash (permanent: the group's data can no longer be read)
Trigger: rare fault. While one standby is down, cross-shard INSERTs fail with 23505; nothing commits. The other two members then
    lose their directories. The coordinator keeps running.
Promise: O15, P1. docs/operations.md stops a group only if "no member has the group's latest commits".
Expected: The group recovers from the third member, and keeps serving.
Got: It recovers and acknowledges one INSERT. Then each primary exits with "the group has lost committed writes", also after a restart
    of all nodes, although every commit is on all three members.
Cause: GroupClient::write_index_ is the maximum over all votes that the coordinator's loop has ever received, also those of aborted
    transactions and of earlier terms. Commit() sends it as the index of its own writes, so the manager records an index of the lost log.
Repeats: 3 of 3. With --control, the coordinator restarts before the INSERT, and the group keeps serving.
"""

import contextlib
import time

import psycopg

import storage_support
import support


def reproduce(is_control):
    with support.start_cluster(group_count=2, coordinator_count=1, event_loop_count=1) as cluster:
        url = cluster.urls[0]
        with support.connect(url) as connection:
            connection.execute("CREATE TABLE entries (id int PRIMARY KEY)")
            connection.execute("INSERT INTO entries SELECT generate_series(1, 20)")
            new_id, existing_id = (storage_support.list_shard_ids(connection, "entries", group)[0] for group in range(2))
            connection.execute(f"DELETE FROM entries WHERE id <> {existing_id}")
            time.sleep(1)
            storage_support.kill_node(cluster, "data-0-2")
            for _ in range(20):
                with contextlib.suppress(psycopg.errors.UniqueViolation):
                    connection.execute(f"INSERT INTO entries VALUES ({new_id}), ({existing_id})")
        for name in ["data-0-0", "data-0-1"]:
            storage_support.kill_node(cluster, name, empties_directory=True)
        if is_control:
            storage_support.kill_node(cluster, "coordinator-0")
        storage_support.start_stopped_nodes(cluster)
        cluster.run_command("wait", "--all")
        print("rows after the recovery:", storage_support.run_with_retries(url, "SELECT count(*) FROM entries"))
        with support.connect(url) as connection:
            connection.execute(f"INSERT INTO entries VALUES ({new_id})")
        time.sleep(2)
        cluster.run_command("down")
        cluster.run_command("up", "--timeout", 10, check=False)
        result = storage_support.run_with_retries(url, "SELECT count(*) FROM entries", timeout_s=5)
        violations = [line for name in storage_support.DATA_MEMBERS for line in storage_support.find_log_lines(cluster, name, "XX001")[:1]]
        return violations + ([] if result == (2,) else [f"after a restart of all nodes, count(*) gives {result!r}; expected (2,)"])


support.run_reproduction(reproduce)
