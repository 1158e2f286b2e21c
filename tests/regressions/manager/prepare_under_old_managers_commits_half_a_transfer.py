"""A transfer that prepared on one group under old copies of the managers commits there once the newest directories are put back.

Severity: wrong (half a transfer is stored permanently, without an error)
Trigger: operator action
Promise: P2, G1, G3, and the remedy in docs/operations.md, Failures
Expected: the total balance is unchanged, or a node stops with XX001. No transaction committed under the old copies.
Got: the cluster serves the debit without its credit.
Cause: a prepare records only its transaction ID, and not the managers' history that issued it. The newest managers issued that ID
  to another transaction, so max_logged_id is below their xmax (src/manager/manager_primary.cc:37), and they report it as committed.
Repeats: 4 of 4 runs; control 0 of 2.
"""

import shutil
import time

import commit_support
import storage_support
import support

EXPECTED_TOTAL = 4000


def start_with_one_group(cluster, group):
    for name in [*storage_support.MANAGERS, *(f"data-{group}-{member}" for member in range(3)), "coordinator-0"]:
        cluster.run_command("start", name)


def reproduce(is_control):
    with support.start_cluster(group_count=2, coordinator_count=1, event_loop_count=1) as cluster:
        url = cluster.urls[0]
        with support.connect(url) as connection:
            source_id, target_id = (ids[0] for ids in commit_support.create_accounts(connection))
        time.sleep(1)  # Each group logs the decision.
        cluster.run_command("down")
        for name in storage_support.MANAGERS:
            directory = storage_support.get_data_directory(cluster, name)
            shutil.copytree(directory, directory.with_suffix(".old"))

        start_with_one_group(cluster, 1)
        update = f"UPDATE accounts SET balance = balance WHERE id = {target_id}"
        storage_support.run_with_retries(url, update)
        with support.connect(url) as connection:
            for _ in range(500):
                commit_support.run_query_string(connection, update)
        cluster.kill_all_nodes()

        if not is_control:
            storage_support.replace_directories(cluster, storage_support.MANAGERS, saved_suffix=".newest", restored_suffix=".old")
        start_with_one_group(cluster, 0)
        storage_support.run_with_retries(url, f"SELECT balance FROM accounts WHERE id = {source_id}")
        storage_support.start_statement(url, f"""UPDATE accounts SET balance = balance + CASE id WHEN {source_id} THEN -10 ELSE 10 END
                                                 WHERE id + 0 IN ({source_id}, {target_id})""")
        time.sleep(2)  # The transfer prepares on group 0, and waits for group 1.
        cluster.kill_all_nodes()

        if not is_control:
            storage_support.replace_directories(cluster, storage_support.MANAGERS, saved_suffix=".old", restored_suffix=".newest")
        cluster.run_command("up", "--timeout", 15, check=False)
        if not is_control and any(storage_support.find_log_lines(cluster, node["name"], "XX001") for node in cluster.get_nodes()):
            return []
        result = storage_support.run_with_retries(url, "SELECT sum(balance) FROM accounts")
        return [] if result == (EXPECTED_TOTAL,) else [f"sum(balance) gives {result!r}; expected {EXPECTED_TOTAL}"]


support.run_reproduction(reproduce)
