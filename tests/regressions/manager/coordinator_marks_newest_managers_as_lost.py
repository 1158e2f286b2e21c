"""Putting back the managers' newest directories, as their error advises, makes those directories permanently unusable.

Severity: data loss (the cluster never starts again, and there is no override)
Trigger: operator action. The managers start on old copies, and a coordinator answers more `SELECT 1` than the copies lack steps. The
    managers exit with "has lost committed entries" once the data nodes start. The operator puts back the newest directories.
Promise: P1, and the remedy in docs/operations.md, Failures.
Expected: The cluster serves all rows: the newest directories have every commit, and no write ran on the old copies.
Got: The managers exit with "has lost committed entries: coordinator-0 has seen a later state", also after a restart of all nodes.
Cause: The running coordinator's known_version stems from the old copies. ManagerPrimary::Handle(SubmitBatch) takes it as proof of a
    loss, and commits RecordStateLoss to the intact log, where it is never cleared. The documents ask for no restart of other nodes.
Repeats: 3 of 3. With --control, the coordinator restarts together with the managers.
"""

import shutil
import time

import storage_support
import support


def reproduce(is_control):
    with support.start_cluster(group_count=1, coordinator_count=1, event_loop_count=1) as cluster:
        url = cluster.urls[0]
        storage_support.run_with_retries(url, "CREATE TABLE accounts (id int PRIMARY KEY, email text)")
        cluster.run_command("down")
        # The managers serve only after a data group has confirmed their state, so it starts on old copies too.
        members = storage_support.MANAGERS + storage_support.DATA_MEMBERS
        for name in members:
            directory = storage_support.get_data_directory(cluster, name)
            shutil.copytree(directory, directory.with_suffix(".old"))
        cluster.run_command("up")
        storage_support.run_with_retries(url, "INSERT INTO accounts SELECT generate_series(1, 100)")
        time.sleep(2)
        cluster.run_command("down")

        storage_support.replace_directories(cluster, members, saved_suffix=".newest", restored_suffix=".old")
        storage_support.start_stopped_nodes(cluster)
        storage_support.run_with_retries(url, "SELECT 1")
        storage_support.replace_directories(cluster, storage_support.DATA_MEMBERS, saved_suffix=".old", restored_suffix=".newest")
        with support.connect(url) as connection:
            for _ in range(1000):
                connection.execute("SELECT 1")
        storage_support.start_stopped_nodes(cluster)
        if not support.wait_until(lambda: cluster.get_nodes(role="manager", pid=None), timeout_s=10):
            raise RuntimeError("the managers have not detected their old directories")
        time.sleep(1)
        storage_support.replace_directories(cluster, storage_support.MANAGERS, saved_suffix=".old", restored_suffix=".newest")
        if is_control:
            storage_support.kill_node(cluster, "coordinator-0")
        storage_support.start_stopped_nodes(cluster)

        time.sleep(4)
        cluster.run_command("down")
        cluster.run_command("up", "--timeout", 8, check=False)
        result = storage_support.run_with_retries(url, "SELECT count(*) FROM accounts", timeout_s=3)
        lines = storage_support.find_log_lines(cluster, "manager-0", "XX001")
        return [] if result == (100,) else [f"after a restart of all nodes, count(*) gives {result!r}; manager-0 logged {lines[-1:]}"]


support.run_reproduction(reproduce)
