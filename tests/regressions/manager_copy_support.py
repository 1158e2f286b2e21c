"""Shared code of the reproductions that exchange the managers' directories while a transfer is undecided."""

import shutil
import signal
import time

import commit_support
import storage_support
import support
from storage_support import MANAGERS

EXPECTED_TOTAL = 4000


def list_members(group):
    return [f"data-{group}-{member}" for member in range(3)]


def find_nodes(cluster, names):
    """Call it before a node is paused, because the status command waits for that node."""
    return [node for node in cluster.get_nodes() if node["name"] in names]


def signal_nodes(cluster, nodes, signal_number):
    for node in nodes:
        cluster.send_signal(node, signal_number)
    time.sleep(0.1)


def start_nodes(cluster, names):
    for name in names:
        cluster.run_command("start", name)


def copy_manager_directories(cluster):
    for name in MANAGERS:
        directory = storage_support.get_data_directory(cluster, name)
        shutil.copytree(directory, directory.with_suffix(".old"))


def copy_running_managers(cluster):
    """Pauses the managers during the copy, which is then equal to a snapshot of their disks."""
    managers = find_nodes(cluster, MANAGERS)
    signal_nodes(cluster, managers, signal.SIGSTOP)
    copy_manager_directories(cluster)
    signal_nodes(cluster, managers, signal.SIGCONT)


def restore_old_directories(cluster):
    storage_support.replace_directories(cluster, MANAGERS, saved_suffix=".newest", restored_suffix=".old")


def restore_newest_directories(cluster):
    storage_support.replace_directories(cluster, MANAGERS, saved_suffix=".old", restored_suffix=".newest")


def create_accounts(url):
    """Returns the ID of an account on each group."""
    with support.connect(url) as connection:
        account_ids = [ids[0] for ids in commit_support.create_accounts(connection)]
    time.sleep(1)  # Each group logs the decision.
    return account_ids


def format_transfer(source_id, target_id):
    """The statement runs and prepares on both groups in parallel."""
    return f"UPDATE accounts SET balance = balance + CASE id WHEN {source_id} THEN -10 ELSE 10 END WHERE id + 0 IN ({source_id}, {target_id})"


def commit_empty_transactions(url):
    """At this rate, the coordinator prefetches no IDs, so the managers record consecutive IDs as committed."""
    for _ in range(12):
        storage_support.run_with_retries(url, "SELECT pg_current_xact_id()")
        time.sleep(0.3)


def check_total_balance(cluster, accepts_stop):
    """Starts all nodes, and returns the violations."""
    cluster.run_command("up", "--timeout", 15, check=False)
    result = storage_support.run_with_retries(cluster.urls[0], "SELECT sum(balance) FROM accounts", timeout_s=10)
    has_stopped = any(storage_support.find_log_lines(cluster, name, "another history of the managers") for name in list_members(0))
    if result == (EXPECTED_TOTAL,) or (accepts_stop and has_stopped and isinstance(result, Exception)):
        return []
    return [f"sum(balance) gives {result!r}; expected {EXPECTED_TOTAL}"]
