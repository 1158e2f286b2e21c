"""After the managers' newest directories are put back, a running coordinator keeps an old catalog, and violates a unique index.

Severity: wrong answer (stored rows violate a constraint)
Trigger: operator action. The managers start on old copies, a coordinator answers some `SELECT 1`, and the managers exit with "has lost
    committed entries" once the data nodes start. The operator puts back the newest directories, as docs/operations.md says.
Promise: D10, G1, P1.
Expected: The cluster is as before the mistake, because no write ran on the old copies.
Got: The coordinator lacks an acknowledged CREATE UNIQUE INDEX, and commits a duplicate. If the managers still retain the deltas, it
    aborts instead with "snapshot delta N is malformed or missing".
Cause: Nothing identifies the history that a version belongs to. The coordinator keeps its SnapshotCache from the old copies, and the
    real managers send only the catalog changes and routes after its known_version. The documents ask for no restart of other nodes.
Repeats: 3 of 3. With --control, the coordinator restarts together with the managers.
"""

import shutil
import time

import storage_support
import support


def reproduce(is_control):
    with support.start_cluster(group_count=1, coordinator_count=1, event_loop_count=1, store_flush_mb=1) as cluster:
        url = cluster.urls[0]
        storage_support.run_with_retries(url, "CREATE TABLE accounts (id int PRIMARY KEY, email text)")
        cluster.run_command("down")
        # The managers serve only after a data group has confirmed their state, so it starts on old copies too.
        members = storage_support.MANAGERS + storage_support.DATA_MEMBERS
        for name in members:
            directory = storage_support.get_data_directory(cluster, name)
            shutil.copytree(directory, directory.with_suffix(".old"))
        cluster.run_command("up")
        with support.connect(url) as connection:
            connection.execute("CREATE UNIQUE INDEX ON accounts (email)")
            for account_id in range(500):
                connection.execute(f"INSERT INTO accounts VALUES ({account_id}, 'user{account_id}')")
            for _ in range(30_000):  # The managers flush their stores, as they do in a longer run.
                connection.execute("SELECT txid_current()")
        time.sleep(2)
        cluster.run_command("down")

        storage_support.replace_directories(cluster, members, saved_suffix=".newest", restored_suffix=".old")
        storage_support.start_stopped_nodes(cluster)
        storage_support.run_with_retries(url, "SELECT 1")
        storage_support.replace_directories(cluster, storage_support.DATA_MEMBERS, saved_suffix=".old", restored_suffix=".newest")
        with support.connect(url) as connection:
            for _ in range(100):
                connection.execute("SELECT 1")
        storage_support.start_stopped_nodes(cluster)
        if not support.wait_until(lambda: cluster.get_nodes(role="manager", pid=None), timeout_s=10):
            raise RuntimeError("the managers have not detected their old directories")
        time.sleep(1)
        storage_support.replace_directories(cluster, storage_support.MANAGERS, saved_suffix=".old", restored_suffix=".newest")
        if is_control:
            storage_support.kill_node(cluster, "coordinator-0")
        storage_support.start_stopped_nodes(cluster)

        storage_support.supervise_until_recovered(cluster)
        print("the duplicate INSERT:", repr(storage_support.run_with_retries(url, "INSERT INTO accounts VALUES (-1, 'user1')", timeout_s=3)))
        cluster.run_command("down")
        cluster.run_command("up")
        result = storage_support.run_with_retries(url, "SELECT count(id), count(DISTINCT email) FROM accounts")
        return [] if result == (500, 500) else [f"the counts of rows and of distinct emails are {result!r}; expected (500, 500)"]


support.run_reproduction(reproduce)
