"""After 08007, a write commits while another transaction holds SHARE ROW EXCLUSIVE on its table.

Severity: loss
Trigger: rare fault
Promise: G26, G28, G1
Expected: LOCK TABLE waits for the writer's outcome, or the writer aborts.
Got: the holder misses the withdrawal, and the balance is -100. The managers were paused for 15 s,
  and the writer's predecessor on a contended row was slow to read its result.
Cause: after 08007, ~TransactionLocks() releases the implicit ROW EXCLUSIVE lock, although the
  manager can defer the commit behind its predecessor. GlobalLockTable::IsExcluded()
  (src/manager/global_lock_table.cc:252) rejects such a commit only for modes that conflict with
  ROW SHARE, so not for SHARE and SHARE ROW EXCLUSIVE.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import signal
import time

import support
from commit_support import create_accounts, open_transaction, run_query_string, start_query_string

CHARGE_FEE = "UPDATE accounts SET balance = balance + 1 WHERE id = 1"
LARGE_UPDATE = (f"UPDATE accounts SET balance = balance + 1 WHERE id IN {tuple(range(1, 41))} "
                "RETURNING repeat('x', 400000)")


def format_withdrawal(entry_id):
    return f"INSERT INTO entries SELECT {entry_id}, -100 FROM entries HAVING sum(amount) >= 100"


def reproduce(is_control):
    with support.start_cluster(group_count=1, coordinator_count=1, event_loop_count=1) as cluster:
        first, second, predecessor = (support.connect(cluster.urls[0]) for _ in range(3))
        create_accounts(second, group_count=1)
        second.execute("CREATE TABLE entries (id int PRIMARY KEY, amount int)")
        second.execute("INSERT INTO entries VALUES (0, 100)")
        managers = cluster.get_nodes(role="manager")
        holder = open_transaction(cluster.urls[0], CHARGE_FEE)
        predecessor.pgconn.send_query(b"SELECT 1" if is_control else LARGE_UPDATE.encode())
        time.sleep(0.5)
        future = start_query_string(first, f"{format_withdrawal(1)}; {CHARGE_FEE}")
        for manager in managers:
            cluster.send_signal(manager, signal.SIGSTOP)
        holder.execute("ROLLBACK")
        print("first withdrawal:", future.result(40))
        for manager in managers:
            cluster.send_signal(manager, signal.SIGCONT)
        future = start_query_string(
            second, f"BEGIN; LOCK entries IN SHARE ROW EXCLUSIVE MODE; {format_withdrawal(2)}")
        support.wait_until(future.done, timeout_s=8)
        while predecessor.pgconn.get_result() is not None:
            pass
        print("second withdrawal:", future.result(40))
        holder.execute(CHARGE_FEE)  # Waits for the outcome of the first withdrawal.
        print("second commit:", run_query_string(second, "COMMIT"))
        balance = support.fetch_value(second, "SELECT sum(amount) FROM entries")
        return [f"the balance is {balance}, expected at least 0"] if balance < 0 else []


support.run_reproduction(reproduce)
