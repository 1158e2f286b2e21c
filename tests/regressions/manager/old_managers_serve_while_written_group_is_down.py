"""Managers on old copies of their directories serve while the only data group with rows of the lost commits is down.

Severity: wrong
Trigger: operator action
Promise: P4, G1, G3
Expected: managers that stop with XX001, because group 1 has run beside their newest directories.
Got: txid_current() returns an ID below that of an acknowledged commit, and the catalog lacks an acknowledged table.
Cause: a group logged only the versions of its own commits, so group 1 confirmed the old state.
Repeats: 3 of 3 runs; control 0 of 1.
"""

import shutil
import time

import storage_support
import support


def reproduce(is_control):
    with support.start_cluster(group_count=2, coordinator_count=1) as cluster:
        managers = storage_support.MANAGERS[:2 if is_control else 3]
        with support.connect(cluster.urls[0]) as connection:
            connection.execute("CREATE TABLE accounts (id int PRIMARY KEY, writer_id bigint); INSERT INTO accounts SELECT generate_series(1, 100)")
            account_id = storage_support.list_shard_ids(connection, "accounts", 0)[0]
        time.sleep(1)  # Each group logs the decision.
        cluster.run_command("down")
        for name in managers:
            directory = storage_support.get_data_directory(cluster, name)
            shutil.copytree(directory, directory.with_suffix(".old"))
        cluster.run_command("up")
        cluster.run_command("wait", "--all")
        with support.connect(cluster.urls[0]) as connection:
            update = f"UPDATE accounts SET writer_id = txid_current() WHERE id = {account_id} RETURNING writer_id"
            last_id = max(support.fetch_value(connection, update) for _ in range(100))
            connection.execute("CREATE TABLE payments (id int)")
        time.sleep(2)
        cluster.run_command("down")
        storage_support.replace_directories(cluster, managers, saved_suffix=".newest", restored_suffix=".old")
        for name in [*storage_support.MANAGERS, "data-1-0", "data-1-1", "data-1-2", "coordinator-0"]:
            cluster.run_command("start", name)
        result = storage_support.run_with_retries(cluster.urls[0], "SELECT txid_current(), to_regclass('payments')::text", timeout_s=15)
        if isinstance(result, tuple):
            is_current = result[0] > last_id and result[1] == "payments"
            return [] if is_current else [f"the next ID and the table are {result}; expected an ID above {last_id} and 'payments'"]
        has_error = any(storage_support.find_log_lines(cluster, name, "has lost committed entries") for name in managers)
        return [] if has_error and not is_control else [f"the cluster does not serve: {result!r}"]


support.run_reproduction(reproduce)
