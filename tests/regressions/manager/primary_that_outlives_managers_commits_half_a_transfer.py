"""A data primary prepares a transfer for old copies of the managers before their first reply, and the newest managers commit it.

Severity: wrong (half a transfer is stored permanently, without an error)
Trigger: operator action
Promise: P2, G1, G3, and the remedy in docs/operations.md, Failures
Expected: the total balance is unchanged, or the group stops with XX001.
Got: the cluster serves the debit without its credit.
Cause: a group attributed a prepare to the position of its last logged heartbeat reply, which both histories have. The newest
  managers have issued the same ID to another transaction, and report it as committed.
"""

import signal
import time

import manager_copy_support as copies
import support
from commit_support import open_transaction, start_query_string
from storage_support import MANAGERS, run_with_retries

RESTARTED_NAMES = [*MANAGERS, *copies.list_members(1), "coordinator-0"]


def stop_nodes(cluster, names):
    copies.signal_nodes(cluster, copies.find_nodes(cluster, names), signal.SIGKILL)
    support.wait_until(lambda: not any(node["pid"] for node in copies.find_nodes(cluster, names)))


def reproduce(is_control):
    with support.start_cluster(coordinator_count=1, event_loop_count=1) as cluster:
        url = cluster.urls[0]
        transfer = copies.format_transfer(*copies.create_accounts(url))
        paused_nodes = copies.find_nodes(cluster, copies.list_members(0))
        stop_nodes(cluster, RESTARTED_NAMES)
        copies.copy_manager_directories(cluster)
        copies.signal_nodes(cluster, paused_nodes, signal.SIGSTOP)
        copies.start_nodes(cluster, RESTARTED_NAMES)
        copies.commit_empty_transactions(url)
        stop_nodes(cluster, RESTARTED_NAMES)

        if not is_control:
            copies.restore_old_directories(cluster)
        copies.start_nodes(cluster, RESTARTED_NAMES)
        run_with_retries(url, "SELECT pg_current_xact_id()")
        connection = open_transaction(url, "SELECT pg_current_xact_id()")
        stop_nodes(cluster, [*MANAGERS, *copies.list_members(1)])
        start_query_string(connection, f"{transfer}; COMMIT")
        copies.signal_nodes(cluster, paused_nodes, signal.SIGCONT)
        time.sleep(3)  # The transfer prepares on group 0, and waits for group 1.
        cluster.kill_all_nodes()

        if not is_control:
            copies.restore_newest_directories(cluster)
        return copies.check_total_balance(cluster, accepts_stop=not is_control)


support.run_reproduction(reproduce)
