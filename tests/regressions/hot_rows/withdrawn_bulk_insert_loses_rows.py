"""A pipelined bulk INSERT of an interactive transaction commits without its spilled rows if an earlier statement waits for a row while another transaction waits for this one.

Severity: loss (a regression of "Keep the lock order of pipelines, scans and large transactions")
Trigger: plain use
Promise: P1 and P2
Expected: after "INSERT 0 20000" and COMMIT, the table has 20,000 rows.
Got: about 14,000 rows, and no error. A group that was withdrawn from keeps only the first 4,096 rows or 4 MiB of the statement. The statements of a routine are affected too.
Cause: RequestSequencer::WithdrawFrom() (src/coordinator/transaction/request_sequencer.cc) rolls a command back and sends it again with the same command ID.
  SpillQueue::RollBackToCommand() (src/datanode/spill_queue.cc) has logged that ID as rolled back, and BulkLoadTable treats every spilled row with it as aborted.
Control: no transaction waits for the one that inserts, so no probe withdraws the statement.
"""

from concurrent.futures import ThreadPoolExecutor

import links_support
import psycopg
from support import connect, fetch_value, run_reproduction, start_cluster, wait_until

ROW_COUNT = 20000
DEBIT = "UPDATE accounts SET balance = balance - 1 WHERE id = 1"
EXPECTED_ROW_COUNTS = {
    f"{DEBIT}; INSERT INTO entries SELECT generate_series(1, {ROW_COUNT})": ROW_COUNT,
    f"{DEBIT}; INSERT INTO entries SELECT id FROM staged_entries": ROW_COUNT,
    f"{DEBIT}; INSERT INTO entries SELECT id, repeat('x', 100000) FROM staged_entries WHERE id > {ROW_COUNT - 200}": 200,
    f"DO $$BEGIN {DEBIT}; INSERT INTO entries SELECT id FROM staged_entries; END$$": ROW_COUNT,
}


def has_uncommitted_last_row(connection):
    """Its transaction is the youngest, so its wait sends no probe."""
    try:
        connection.execute(f"BEGIN; SET LOCAL lock_timeout = 50; INSERT INTO entries SELECT generate_series({ROW_COUNT - 15}, {ROW_COUNT})")
        return False
    except psycopg.errors.LockNotAvailable:
        return True
    finally:
        connection.execute("ROLLBACK")


def reproduce(is_control):
    violations = []
    with start_cluster(coordinator_count=1, event_loop_count=1) as cluster, ThreadPoolExecutor() as pool:
        observer, holder, loader, waiter = (connect(cluster.urls[0]) for _ in range(4))
        data_nodes = cluster.get_nodes(role="data")
        observer.execute("CREATE TABLE accounts (id int PRIMARY KEY, balance int); CREATE TABLE staged_entries (id int PRIMARY KEY)")
        observer.execute(f"INSERT INTO accounts VALUES (1, 0), (2, 0); INSERT INTO staged_entries SELECT generate_series(1, {ROW_COUNT})")

        def sum_metric(name):
            return sum(links_support.get_metric(node, name) for node in data_nodes)

        for query, expected_row_count in EXPECTED_ROW_COUNTS.items():
            observer.execute("DROP TABLE IF EXISTS entries; CREATE TABLE entries (id int PRIMARY KEY, memo text)")
            waiter.execute("BEGIN; SELECT count(*) FROM accounts")
            holder.execute("BEGIN; SELECT FROM accounts WHERE id = 1 FOR UPDATE")
            loader.execute("BEGIN; UPDATE accounts SET balance = balance + 1 WHERE id = 2")
            pipeline = pool.submit(loader.execute, query)
            # A fix may hold the insertion back, so a timeout is no failure.
            wait_until(lambda: sum_metric("data_lock_waits") > 0 and has_uncommitted_last_row(observer), timeout_s=10)
            if not is_control:
                probe_count = sum_metric("data_deadlock_probes_total")
                waiter.execute("SET LOCAL lock_timeout = 1000")
                pool.submit(waiter.execute, "SELECT FROM accounts WHERE id = 2 FOR UPDATE").exception(60)
                if sum_metric("data_deadlock_probes_total") == probe_count:
                    raise RuntimeError("the wait for account 2 has sent no probe")
            waiter.execute("ROLLBACK")
            holder.execute("ROLLBACK")
            pipeline.result(60)
            loader.execute("COMMIT")
            row_count = fetch_value(observer, "SELECT count(*) FROM entries")
            if row_count != expected_row_count:
                violations.append(f"{query}: after COMMIT, the table has {row_count} of {expected_row_count} rows")
    return violations


run_reproduction(reproduce)
