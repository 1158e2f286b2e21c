"""Old copies of the managers abort a committed transfer on one group, and the newest directories then serve its other half.

Severity: lost data (half of an acknowledged transfer, without an error)
Trigger: operator action
Promise: P1, P2, G1, G3, and the remedy in docs/operations.md, Failures
Expected: the total balance is unchanged, or the group stops with XX001.
Got: the cluster serves the credit without its debit.
Cause: the transaction is in flight in the copies, so they abort it. The newest managers check only that the group's log has the
  prepare's index, and not which decision follows it.
"""

import signal
import time

import manager_copy_support as copies
import support
from commit_support import open_transaction, start_query_string
from storage_support import MANAGERS, run_with_retries


def reproduce(is_control):
    with support.start_cluster(coordinator_count=1, event_loop_count=1) as cluster:
        url = cluster.urls[0]
        source_id, target_id = copies.create_accounts(url)
        holder = open_transaction(url, f"SELECT FROM accounts WHERE id = {target_id} FOR UPDATE")
        # It prepares on group 0, and waits on group 1.
        transfer = start_query_string(support.connect(url), copies.format_transfer(source_id, target_id), 1)
        copies.signal_nodes(cluster, copies.find_nodes(cluster, copies.list_members(0)), signal.SIGKILL)
        copies.copy_running_managers(cluster)
        holder.execute("ROLLBACK")
        if transfer.result().sqlstate is not None:
            raise RuntimeError(f"the transfer failed: {transfer.result().message}")
        cluster.kill_all_nodes()

        if not is_control:
            copies.restore_old_directories(cluster)
        copies.start_nodes(cluster, [*MANAGERS, *copies.list_members(0), "coordinator-0"])
        run_with_retries(url, f"SELECT balance FROM accounts WHERE id = {source_id}")
        time.sleep(1)  # Group 0 logs the decision.
        cluster.kill_all_nodes()

        if not is_control:
            copies.restore_newest_directories(cluster)
        return copies.check_total_balance(cluster, accepts_stop=not is_control)


support.run_reproduction(reproduce)
