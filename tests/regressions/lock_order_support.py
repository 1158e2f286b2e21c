"""A waiter and a holder that lock the rows of `accounts` in the same order."""

from concurrent.futures import ThreadPoolExecutor

import links_support
import psycopg
from support import connect, start_cluster, wait_until


def format_lock(first_id, last_id):
    return f"SELECT id FROM accounts WHERE id IN ({', '.join(map(str, range(first_id, last_id + 1)))}) FOR UPDATE"


LOCK_FIRST_ROW = format_lock(1, 1)
LOCK_NEXT_ROWS = format_lock(2, 17)  # Some are on another group than row 1.


def run_queries(connection, queries):
    """Returns the error of the first query that fails, or None."""
    try:
        for query in queries:
            connection.execute(query)
    except psycopg.Error as error:
        connection.execute("ROLLBACK")
        return f"{error.sqlstate} {error}"


def find_violations(cases, is_control):
    """`cases` has, for each name, whether the waiter is whole, and its statements."""
    violations = []
    with start_cluster(coordinator_count=1, event_loop_count=1) as cluster, ThreadPoolExecutor() as pool:
        data_nodes = cluster.get_nodes(role="data")
        observer = connect(cluster.urls[0])
        observer.execute("CREATE TABLE accounts (id int PRIMARY KEY); CREATE TABLE holds (id int PRIMARY KEY, account_id int)")
        observer.execute("INSERT INTO accounts SELECT generate_series(1, 1000)")

        def sum_metric(name):
            return sum(links_support.get_metric(node, name) for node in data_nodes)

        for name, (is_whole, statements) in cases.items():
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
