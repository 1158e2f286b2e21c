"""An upsert that waits for a row deadlocks with its holder, if that then takes the arbiter's key from the row. The row may be newer than the upsert.

Severity: needless failure
Trigger: plain use
Promise: Q1
Expected: as in PostgreSQL, both transactions commit, and the upsert inserts its row, or updates the row that has the key by then.
Got: one fails with 40P01, or a whole transaction runs again after a deadlock.
Cause: an upsert kept its lock on the entry of a secondary unique index while it waited for the row, also after a wait for that entry's inserter.
Control: the holder changes another column.
"""

import itertools
from concurrent.futures import ThreadPoolExecutor

import psycopg

import links_support
import support

BEGIN = "BEGIN ISOLATION LEVEL READ COMMITTED"
ARBITERS = {"global": "name", "local": "queue, name"}
# For each statement of the holder, the final rows as (id, name, state).
CHANGES = {
    "DELETE FROM jobs WHERE queue = 1 AND id = 1": [(2, "a", 0)],
    "UPDATE jobs SET name = 'b' WHERE queue = 1 AND id = 1": [(1, "b", 0), (2, "a", 0)],
    "UPDATE jobs SET name = 'b' WHERE queue = 1 AND id = 1; INSERT INTO jobs VALUES (1, 3, 'a', 10)": [(1, "b", 0), (3, "a", 11)],
}
CONTROL_CHANGES = {"UPDATE jobs SET state = 10 WHERE queue = 1 AND id = 1": [(1, "a", 11)]}


def reproduce(is_control):
    violations = []
    with support.start_cluster(group_count=2, coordinator_count=1, event_loop_count=1) as cluster, ThreadPoolExecutor() as pool:
        inserter, holder, waiter = (support.connect(cluster.urls[0]) for _ in range(3))

        def sum_metric(name):
            return sum(links_support.get_metric(node, name) for node in cluster.get_nodes(role="data"))

        def wait_for_lock_waits(count):
            if not support.wait_until(lambda: sum_metric("data_lock_waits") == count):
                raise RuntimeError(f"data_lock_waits does not reach {count}")

        changes = (CONTROL_CHANGES if is_control else CHANGES).items()
        for (kind, columns), (change, expected_rows), is_row_new, is_whole in itertools.product(ARBITERS.items(), changes, (False, True), (False, True)):
            case = f"{kind} arbiter, is_row_new={is_row_new}, is_whole={is_whole}, {change}"
            inserter.execute(f"DROP TABLE IF EXISTS jobs; CREATE TABLE jobs (queue int, id int, name text, state int NOT NULL, PRIMARY KEY (queue, id), UNIQUE ({columns}))")
            initial_deadlock_count = sum_metric("data_deadlocks_total")
            wait_for_lock_waits(0)
            inserter.execute(f"{BEGIN}; INSERT INTO jobs VALUES (1, 1, 'a', 0)" + ("" if is_row_new else "; COMMIT"))
            lock = f"{BEGIN}; INSERT INTO jobs VALUES (1, 1, 'z', 0) ON CONFLICT (queue, id) DO UPDATE SET state = 0"
            if not is_row_new:
                holder.execute(lock)
            upsert = f"INSERT INTO jobs VALUES (1, 2, 'a', 0) ON CONFLICT ({columns}) DO UPDATE SET state = jobs.state + 1"
            upsert_result = pool.submit(waiter.execute, upsert if is_whole else f"{BEGIN}; {upsert}")
            if is_row_new:
                # The commit passes the entry to the upsert, and the row to the younger holder.
                wait_for_lock_waits(1)
                lock_result = pool.submit(holder.execute, lock)
                wait_for_lock_waits(2)
                inserter.execute("COMMIT")
                lock_result.result(60)
            wait_for_lock_waits(1)
            try:
                holder.execute(f"{change}; COMMIT")
                upsert_result.result(60)
            except psycopg.Error as error:
                violations.append(f"{case}: {error.sqlstate}")
                holder.execute("ROLLBACK")
                upsert_result.exception(60)
                waiter.execute("ROLLBACK")
                continue
            waiter.execute("COMMIT")
            rows = inserter.execute("SELECT id, name, state FROM jobs ORDER BY id").fetchall()
            deadlock_count = sum_metric("data_deadlocks_total") - initial_deadlock_count
            if rows != expected_rows or deadlock_count > 0:
                violations.append(f"{case}: {deadlock_count:.0f} deadlocks, rows {rows}, expected {expected_rows}")
    return violations


support.run_reproduction(reproduce)
