"""Two transactions that lock in the same order deadlock, if the one that waits for the first row is an interactive pipeline, has a scan, or locks over 256 rows on a group.

Severity: promise
Trigger: plain use
Promise: transactions that lock in one order never deadlock because of the system's own reordering (journal/lock-inversions.md, which lists these cases as limits).
Expected: as in PostgreSQL, the waiter has no lock of a later statement, so the holder locks the next rows and rolls back, and the waiter commits.
Got: a deadlock (data_deadlocks_total), which stops both until a probe finds it. The pipeline gets 40001 although no row changes, and a whole transaction runs again.
  600 clients whose transfers begin with a scanning UPDATE had 213 deadlocks in 1,695 commits.
Cause: RequestSequencer::CanSend() (src/coordinator/transaction/request_sequencer.cc) holds no request of an interactive transaction back. HandleWaitReport()
  (src/coordinator/transaction/contended_requests.cc) ignores every report once any statement of the attempt has scanned all groups, and NeedsWaitReports()
  (src/datanode/lock_requester.cc) sends none above 256 locks on a group.
Control: the waiter sends each statement after the result of the previous one.
"""

from concurrent.futures import ThreadPoolExecutor

import links_support
import psycopg
from support import connect, run_reproduction, start_cluster, wait_until


def format_lock(first_id, last_id):
    return f"SELECT id FROM accounts WHERE id IN ({', '.join(map(str, range(first_id, last_id + 1)))}) FOR UPDATE"


LOCK_FIRST_ROW = format_lock(1, 1)
LOCK_NEXT_ROWS = format_lock(2, 17)  # Some are on another group than row 1.
# For each case: whether the waiter is whole, and its statements.
CASES = {
    "a whole transaction by keys": (True, [LOCK_FIRST_ROW, LOCK_NEXT_ROWS]),
    "an interactive pipeline": (False, [LOCK_FIRST_ROW, LOCK_NEXT_ROWS]),
    "a whole transaction with a scan of an empty table": (True, [LOCK_FIRST_ROW, LOCK_NEXT_ROWS, "DELETE FROM holds WHERE account_id = 1"]),
    "a whole transaction with 1,000 locks": (True, [LOCK_FIRST_ROW, format_lock(2, 1000)]),
}


def run_queries(connection, queries):
    """Returns the error of the first query that fails, or None."""
    try:
        for query in queries:
            connection.execute(query)
    except psycopg.Error as error:
        connection.execute("ROLLBACK")
        return f"{error.sqlstate} {error}"


def reproduce(is_control):
    violations = []
    with start_cluster(coordinator_count=1, event_loop_count=1) as cluster, ThreadPoolExecutor() as pool:
        data_nodes = cluster.get_nodes(role="data")
        observer = connect(cluster.urls[0])
        observer.execute("CREATE TABLE accounts (id int PRIMARY KEY); CREATE TABLE holds (id int PRIMARY KEY, account_id int)")
        observer.execute("INSERT INTO accounts SELECT generate_series(1, 1000)")

        def sum_metric(name):
            return sum(links_support.get_metric(node, name) for node in data_nodes)

        for name, (is_whole, statements) in CASES.items():
            with connect(cluster.urls[0]) as holder, connect(cluster.urls[0]) as waiter:
                initial_deadlock_count = sum_metric("data_deadlocks_total")
                if is_control:
                    queries = ["BEGIN", *statements, "COMMIT"]
                else:
                    queries = ["; ".join(statements)] if is_whole else ["BEGIN; " + "; ".join(statements), "COMMIT"]
                holder.execute(f"BEGIN; {LOCK_FIRST_ROW}")
                waiter_result = pool.submit(run_queries, waiter, queries)
                if not wait_until(lambda: sum_metric("data_lock_waits") > 0):
                    raise RuntimeError(f"{name} does not wait for row 1")
                errors = {"holder": run_queries(holder, [LOCK_NEXT_ROWS, "ROLLBACK"]), "waiter": waiter_result.result(60)}
                deadlock_count = sum_metric("data_deadlocks_total") - initial_deadlock_count
                if deadlock_count > 0 or any(errors.values()):
                    violations.append(f"beside {name}: {deadlock_count:.0f} deadlocks, errors {errors}")
                wait_until(lambda: sum_metric("data_lock_waits") == 0)
    return violations


run_reproduction(reproduce)
