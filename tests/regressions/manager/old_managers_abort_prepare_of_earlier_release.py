"""Old copies of the managers abort a committed transfer that an earlier release prepared, and the newest directories then serve its other half.

Severity: lost data (half of an acknowledged transfer, without an error)
Trigger: operator action. The managers are copied during a transfer, whose prepare is still undecided on one group at an upgrade.
  The new release first runs on those copies, and then on the newest directories. With --control, the new release also logs the prepare.
Promise: P1, P2, G1, G3, and docs/operations.md, Failures
Expected: the total balance is unchanged, or the group stops with XX001, "has discarded the writes of committed transaction".
Got: the cluster serves the credit without its debit.
Cause: a prepare of an earlier release has no history position, so Primary::RecordReportedAbort() (src/datanode/primary.cc) does not log its abort.
Repeats: 5 of 5 runs, from f82de28, 45c4b11 and 7fa759d; control 0 of 1.
"""

import signal
import time

import manager_copy_support as copies
import operator_support
import support
from commit_support import open_transaction, start_query_string
from storage_support import MANAGERS, run_with_retries


def reproduce(is_control):
    with operator_support.start_released_cluster(is_control, coordinator_count=1, event_loop_count=1) as cluster:
        url = cluster.urls[0]
        source_id, target_id = copies.create_accounts(url)
        managers, source_nodes, target_nodes = (copies.find_nodes(cluster, names) for names in (MANAGERS, copies.list_members(0), copies.list_members(1)))
        writer = open_transaction(url, copies.format_transfer(source_id, target_id))
        copies.signal_nodes(cluster, target_nodes, signal.SIGSTOP)
        transfer = start_query_string(writer, "COMMIT", 0.2)  # It prepares on group 0, and waits for group 1.
        copies.signal_nodes(cluster, source_nodes, signal.SIGSTOP)
        copies.signal_nodes(cluster, managers, signal.SIGSTOP)
        copies.copy_manager_directories(cluster)
        copies.signal_nodes(cluster, managers + target_nodes, signal.SIGCONT)
        if transfer.result().sqlstate is not None:
            raise RuntimeError(f"the transfer failed: {transfer.result().message}")
        copies.signal_nodes(cluster, source_nodes, signal.SIGKILL)
        cluster.kill_all_nodes()

        cluster.binary = support.arguments.binary
        copies.restore_old_directories(cluster)
        copies.start_nodes(cluster, [*MANAGERS, *copies.list_members(0), "coordinator-0"])
        run_with_retries(url, f"SELECT balance FROM accounts WHERE id = {source_id}")
        time.sleep(1)  # Group 0 logs the decision.
        cluster.kill_all_nodes()

        copies.restore_newest_directories(cluster)
        return copies.check_total_balance(cluster, accepts_stop=True)


support.run_reproduction(reproduce)
