"""A whole transaction that locks two rows after 32 other requests deadlocks with a transaction that locks them in the same order.

Open: see the known issues in README.md.
Severity: promise
Trigger: plain use
Promise: transactions that lock in one order never deadlock because of the system's own reordering (journal/lock-inversions.md).
Expected: as in PostgreSQL, the waiter has no lock of a later statement, so there is no deadlock.
Got: a deadlock (data_deadlocks_total), after which the whole transaction runs again, or the other one fails.
Cause: RequestSequencer::CanSend() sends the requests after the 32nd in parallel also after a lock inversion, and FindLockInversion() does not end such an attempt.
Control: the two rows are locked first.
"""

import time
from concurrent.futures import ThreadPoolExecutor

import links_support
import psycopg
from support import connect, run_reproduction, start_cluster, wait_until


def format_locks(account_ids):
    return "; ".join(f"SELECT FROM accounts WHERE id = {account_id} FOR UPDATE" for account_id in account_ids)


def reproduce(is_control):
    with start_cluster(coordinator_count=1, event_loop_count=1) as cluster, ThreadPoolExecutor() as pool:
        data_nodes = cluster.get_nodes(role="data")
        holder, waiter = connect(cluster.urls[0]), connect(cluster.urls[0])
        holder.execute("CREATE TABLE accounts (id int PRIMARY KEY); INSERT INTO accounts SELECT generate_series(1, 100)")

        def sum_metric(name):
            return sum(links_support.get_metric(node, name) for node in data_nodes)

        contended_ids, other_ids = list(range(1, 10)), list(range(50, 90))  # Some contended rows are on another group than row 1.
        holder.execute(f"BEGIN; {format_locks([1])}")
        result = pool.submit(waiter.execute, format_locks(contended_ids + other_ids if is_control else other_ids + contended_ids))
        if not wait_until(lambda: sum_metric("data_lock_waits") > 0):
            raise RuntimeError("the whole transaction does not wait for row 1")
        violations = []
        try:
            # This wait ends the first attempt, so that the holder meets the second one.
            holder.execute(f"SAVEPOINT first; {format_locks(contended_ids[1:])}; ROLLBACK TO first")
            if not wait_until(lambda: sum_metric("data_lock_waits") > 0):
                raise RuntimeError("the second attempt does not wait")
            time.sleep(0.5)
            holder.execute(format_locks(contended_ids[1:]))
        except psycopg.Error as error:
            violations.append(f"the holder failed with {error.sqlstate}")
        holder.execute("ROLLBACK")
        result.result(60)
        if deadlock_count := sum_metric("data_deadlocks_total"):
            violations.append(f"{deadlock_count:.0f} deadlocks")
        return violations


run_reproduction(reproduce)
