"""At READ COMMITTED, an unprepared SELECT * ... FOR UPDATE OF gives 0A000 if a joined table gets a column while it waits for its row.

Open: see the known issues in README.md.
Severity: promise
Trigger: rare use
Promise: D1 ("queries keep their snapshot's definitions"), I4
Expected: the row, with the old or the new columns. In PostgreSQL the ALTER TABLE waits for the query.
Got: 0A000 "cached plan must not change result type" for a simple query that was never prepared.
Cause: src/coordinator/session/query/query_execution.cc:233 (RefreshPlanForNextRun) plans the repeated run under the new catalog, and ReplacePlan()
  refuses other result columns. The joined table is only read, so nothing makes its DDL wait.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import time
from concurrent.futures import ThreadPoolExecutor

import psycopg

import isolation_support
import support

SCHEMA = """
CREATE TABLE accounts (id int PRIMARY KEY, balance int);
CREATE TABLE customers (id int PRIMARY KEY, name text);
INSERT INTO accounts VALUES (1, 0);
INSERT INTO customers VALUES (1, 'a');
"""
QUERY = "SELECT * FROM accounts JOIN customers USING (id) FOR UPDATE OF accounts"


def reproduce(is_control):
    with support.start_cluster(group_count=2, coordinator_count=1, event_loop_count=1) as cluster, ThreadPoolExecutor(2) as executor:
        holder, waiter, migrator = (isolation_support.connect_at_level(cluster.urls[0]) for _ in range(3))
        holder.execute(SCHEMA)
        holder.execute("BEGIN; UPDATE accounts SET balance = 5")
        result = executor.submit(lambda: waiter.execute(QUERY).fetchall())
        time.sleep(isolation_support.LOCK_WAIT_S)
        migration = executor.submit(migrator.execute, "SELECT 1" if is_control else "ALTER TABLE customers ADD COLUMN email text")
        time.sleep(isolation_support.LOCK_WAIT_S)
        holder.execute("COMMIT")
        migration.result(timeout=30)
        try:
            rows = result.result(timeout=30)
        except psycopg.Error as error:
            return [f"{QUERY} gave {error.sqlstate} ({error.diag.message_primary})"]
        return [] if rows in ([(1, 5, "a")], [(1, 5, "a", None)]) else [f"{QUERY} returned {rows}"]


support.run_reproduction(reproduce)
