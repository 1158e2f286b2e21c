"""After 08007, a transaction's advisory lock is released before the transaction commits.

Severity: loss
Trigger: rare fault
Promise: G28, G25, G1
Expected: of two withdrawals of the whole balance under pg_advisory_xact_lock(), one inserts a row.
Got: both do, and the balance is -100. The managers were paused for 15 s.
Cause: after 08007, ~TransactionLocks() (src/coordinator/transaction/transaction_locks.h) sends
  ReleaseLock behind the commit. The manager defers that commit behind its predecessor on a hot
  row (DecideCommit() in src/manager/manager_state.cc), but applies the release at once.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import signal
import time

import support
from commit_support import create_accounts, open_transaction, run_query_string, start_query_string
from record_support import start_proxied_cluster

LOCK = "SELECT pg_advisory_xact_lock(1)"
CHARGE_FEE = "UPDATE accounts SET balance = balance + 1 WHERE id = 1"


def format_withdrawal(entry_id):
    return f"INSERT INTO entries SELECT {entry_id}, -100 FROM entries HAVING sum(amount) >= 100"


def reproduce(is_control):
    with start_proxied_cluster(group_count=1, coordinator_count=3,
                               event_loop_count=1) as (cluster, proxy):
        second = support.connect(cluster.urls[0])
        create_accounts(second, group_count=1)
        second.execute("CREATE TABLE entries (id int PRIMARY KEY, amount int)")
        second.execute("INSERT INTO entries VALUES (0, 100)")
        managers = cluster.get_nodes(role="manager")
        holder = open_transaction(cluster.urls[2], CHARGE_FEE)
        if not is_control:
            start_query_string(support.connect(cluster.urls[1]), CHARGE_FEE)
        time.sleep(0.5)
        first = start_query_string(
            support.connect(cluster.urls[0]),
            f"BEGIN; {LOCK}; {format_withdrawal(1)}; {CHARGE_FEE}; COMMIT")
        for manager in managers:
            cluster.send_signal(manager, signal.SIGSTOP)
        # The predecessor's coordinator reaches the manager last.
        proxy.hold_flows(sender="coordinator-1", service="session")
        holder.execute("ROLLBACK")
        print("first withdrawal:", first.result(40))
        proxy.reset_flows(sender="coordinator-1", service="session")
        for manager in managers:
            cluster.send_signal(manager, signal.SIGCONT)
        print("second withdrawal:", run_query_string(
            second, f"BEGIN; {LOCK}; {format_withdrawal(2)}"))
        proxy.release_flows(sender="coordinator-1", service="session")
        holder.execute(CHARGE_FEE)  # Waits for the outcome of the first withdrawal.
        print("second commit:", run_query_string(second, "COMMIT"))
        balance = support.fetch_value(second, "SELECT sum(amount) FROM entries")
        return [f"the balance is {balance}, expected at least 0"] if balance < 0 else []


support.run_reproduction(reproduce)
