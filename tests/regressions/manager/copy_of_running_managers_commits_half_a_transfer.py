"""Copies of running managers commit a transfer that prepared on one group just before all nodes were killed.

Severity: wrong (half a transfer is stored permanently, without an error)
Trigger: operator action
Promise: P2, G1, G3
Expected: the total balance is unchanged, or the group stops with XX001.
Got: the cluster serves the debit without its credit.
Cause: a group attributed a prepare to the position of its last logged heartbeat reply. The copies have that position, but not the
  step that issued the transaction's ID, so they issue the ID again and report it as committed.
"""

import signal

import manager_copy_support as copies
import support
from commit_support import open_transaction, start_query_string
from storage_support import MANAGERS


def reproduce(is_control):
    with support.start_cluster(coordinator_count=1, event_loop_count=1) as cluster:
        url = cluster.urls[0]
        transfer = copies.format_transfer(*copies.create_accounts(url))
        copies.signal_nodes(cluster, copies.find_nodes(cluster, copies.list_members(1)), signal.SIGKILL)
        copies.copy_running_managers(cluster)
        connection = open_transaction(url, "SELECT pg_current_xact_id()")
        copies.signal_nodes(cluster, copies.find_nodes(cluster, MANAGERS), signal.SIGKILL)
        start_query_string(connection, f"{transfer}; COMMIT", 2)  # It prepares on group 0, and waits for group 1.
        cluster.kill_all_nodes()

        if not is_control:
            copies.restore_old_directories(cluster)
        copies.start_nodes(cluster, [*MANAGERS, *copies.list_members(1), "coordinator-0"])
        copies.commit_empty_transactions(url)
        return copies.check_total_balance(cluster, accepts_stop=not is_control)


support.run_reproduction(reproduce)
