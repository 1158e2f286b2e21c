"""A member whose store is ahead of its log becomes the primary, and discards new commits.

Severity: loss
Trigger: rare fault
Promise: P1, O15, G1
Expected: every commit that is acknowledged after the recovery, with three healthy members, is
visible, or the group refuses to serve. Those from the time of the lag may be lost, as documented.
Got: 200 new INSERTs are acknowledged, and 199 of their rows do not exist.
Cause: a lagging standby installs a checkpoint, whose written_index is beyond its replay_index. If
the other two members lose their disks before it has the log in between, it is elected, because
src/replication/log_recovery.cc:111 requires only replay_index. New entries reuse those indexes, and
src/datanode/group_state.cc:116 takes their commits for stored.
Repeats: 3 of 3 runs; control 0 of 1.
"""

import time

import storage_support
import support

SURVIVOR = "data-0-2"
COMMIT_COUNT = 200


def write_log(connection, account_id, size_mb):
    for _ in range(size_mb):
        connection.execute(
            f"UPDATE accounts SET note = repeat('x', 1 << 20) WHERE id = {account_id}")
        time.sleep(0.02)


def reproduce(is_control):
    with (storage_support.preload_fault_library() as faults,
          support.start_cluster(group_count=2, coordinator_count=1, store_flush_mb=1) as cluster):
        url = cluster.urls[0]
        connection, holder = support.connect(url), support.connect(url)
        connection.execute("""
            CREATE TABLE accounts (id int PRIMARY KEY, balance int, note text);
            CREATE TABLE entries (account_id int, note text);
            INSERT INTO accounts SELECT generate_series(1, 20), 0""")
        local_id, written_id = storage_support.list_shard_ids(connection, "accounts", 0)[:2]
        remote_id = storage_support.list_shard_ids(connection, "accounts", 1)[0]
        storage_support.kill_node(cluster, SURVIVOR)
        write_log(connection, written_id, 560)
        assert support.wait_until(lambda: storage_support.is_log_truncated(cluster, "data-0-0"))

        # A transfer that waits for a row keeps replay_index behind the later commits.
        holder.execute(f"BEGIN; SELECT FROM accounts WHERE id = {remote_id} FOR UPDATE")
        storage_support.start_statement(
            url, f"UPDATE accounts SET balance = 1 WHERE id + 0 IN ({local_id}, {remote_id})")
        time.sleep(1)
        assert connection.execute("TABLE snapshard_prepared_transactions").fetchall()
        write_log(connection, written_id, 30)
        for _ in range(5 * COMMIT_COUNT):
            connection.execute("INSERT INTO entries VALUES (%s, 'old')", [local_id])
        time.sleep(8)  # Until the primary has written them to its store.

        if not is_control:
            faults.set_rule(SURVIVOR, "write", "*.segment", bytes_per_second=1 << 20)
        cluster.run_command("start", SURVIVOR)
        assert support.wait_until(
            lambda: storage_support.find_log_lines(cluster, SURVIVOR, "installing a checkpoint"))
        time.sleep(4)
        if is_control:
            cluster.run_command("wait", "--all")
        cluster.kill_all_nodes()
        support.wait_until(lambda: not any(node["pid"] for node in cluster.get_nodes()))
        faults.remove_rule(SURVIVOR)
        for name in storage_support.DATA_MEMBERS[:2]:
            storage_support.kill_node(cluster, name, empties_directory=True)
        if cluster.run_command("up", "--timeout", 30, check=is_control).returncode != 0:
            print("the group refuses to serve")
            return []
        cluster.run_command("wait", "--all")

        connection = support.connect(url, options="-c statement_timeout=20000")
        for _ in range(COMMIT_COUNT):
            connection.execute("INSERT INTO entries VALUES (%s, 'new')", [local_id])
        count = support.fetch_value(connection, "SELECT count(*) FROM entries WHERE note = 'new'")
        if count != COMMIT_COUNT:
            return [f"{count} of {COMMIT_COUNT} rows that were committed after the recovery exist"]
        return []


support.run_reproduction(reproduce)
