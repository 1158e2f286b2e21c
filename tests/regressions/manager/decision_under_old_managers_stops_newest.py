"""A commit decision that a data group logs under old copies of the managers stops the newest directories permanently.

Severity: loss (the cluster never starts again)
Trigger: operator action
Promise: P1, and the remedy in docs/operations.md, Failures
Expected: the cluster serves both updated rows: the newest directories have every commit, and no write ran on the old copies.
Got: the managers exit with "has lost committed entries" at each start.
Cause: a decision that a group fetches with a heartbeat has the version of that reply, which the group then presented as proof of a later state.
Repeats: 3 of 3 runs; control 0 of 1.
"""

import shutil
import time

import storage_support
import support


def advance_version(url, step_count):
    storage_support.run_with_retries(url, "SELECT 1")
    with support.connect(url) as connection:
        for _ in range(step_count):
            connection.execute("SELECT txid_current()")


def commit_without_decision_on_group_0(cluster):
    url = cluster.urls[0]
    with support.connect(url) as connection, support.connect(url, autocommit=False) as holder:
        connection.execute("CREATE TABLE accounts (id int PRIMARY KEY, balance int); INSERT INTO accounts SELECT generate_series(1, 100), 0")
        free_id, locked_id = (storage_support.list_shard_ids(connection, "accounts", group)[0] for group in range(2))
        holder.execute(f"SELECT FROM accounts WHERE id = {locked_id} FOR UPDATE")
        update = storage_support.start_statement(url, f"UPDATE accounts SET balance = 1 WHERE id + 0 IN ({free_id}, {locked_id})")
        if not support.wait_until(lambda: support.fetch_value(connection, "SELECT count(*) FROM snapshard_prepared_transactions")):
            raise RuntimeError("the waiting UPDATE has not prepared on group 0")
        time.sleep(1)  # The vote arrives.
        for name in reversed(storage_support.DATA_MEMBERS):
            storage_support.kill_node(cluster, name)
        holder.rollback()
        update.join(30)
        if support.fetch_value(connection, f"SELECT balance FROM accounts WHERE id = {locked_id}") != 1:
            raise RuntimeError("the UPDATE has not committed")


def reproduce(is_control):
    with support.start_cluster(group_count=2, coordinator_count=1, event_loop_count=1) as cluster:
        url = cluster.urls[0]
        commit_without_decision_on_group_0(cluster)
        time.sleep(1)  # Group 1 logs the decision.
        cluster.run_command("down")
        for name in storage_support.MANAGERS:
            directory = storage_support.get_data_directory(cluster, name)
            shutil.copytree(directory, directory.with_suffix(".newest"))

        for name in [*storage_support.MANAGERS, "data-1-0", "data-1-1", "data-1-2", "coordinator-0"]:
            cluster.run_command("start", name)
        advance_version(url, 300)
        if not is_control:
            storage_support.start_stopped_nodes(cluster)
            storage_support.run_with_retries(url, "SELECT sum(balance) FROM accounts")
        time.sleep(1)
        cluster.run_command("down")

        storage_support.replace_directories(cluster, storage_support.MANAGERS, saved_suffix=".old", restored_suffix=".newest")
        cluster.run_command("up", "--timeout", 15, check=False)
        lines = [line for name in storage_support.MANAGERS for line in storage_support.find_log_lines(cluster, name, "XX001")]
        if lines:
            return lines[:1]
        advance_version(url, 1000)  # Past the cleanup horizon of the old copies.
        result = storage_support.run_with_retries(url, "SELECT sum(balance) FROM accounts")
        return [] if result == (2,) else [f"sum(balance) gives {result!r}; expected 2"]


support.run_reproduction(reproduce)
