"""While the manager does not answer, statement_timeout does not end a statement that draws a sequence value or deletes a referenced row.

Open: see the known issues in README.md.
Severity: promise
Trigger: ordinary fault
Promise: C10
Expected: 57014 after 0.5 s, as for a statement that waits for its snapshot or for an advisory lock.
Got: the statements run until the manager answers again (8 s here), or fail with 57P03 after 15 s. The script pauses two managers to
make the wait long; the code path is the same during a failover.
Cause: ManagerProxy::BatchAwaiter::Wait (src/coordinator/transaction/manager_proxy.cc:72) does not see interrupts, and
src/sql/catalog/sequence_state.cc:79 and DistributedTransaction::TakeLatestSnapshot reach it outside RunInterruptibly.
setval() and a read of pg_sequences wait in the same way.
Repeats: 2 of 2 runs; control 0 of 1.
"""

import concurrent.futures
import contextlib
import signal
import time

import psycopg

import support

STATEMENTS = ["INSERT INTO receipts DEFAULT VALUES", "DELETE FROM accounts WHERE id = 1"]
MAX_DURATION_S = 4


def measure_duration_s(connection, statement):
    start_time = time.monotonic()
    with contextlib.suppress(psycopg.Error):
        connection.execute(statement)
    return time.monotonic() - start_time


def reproduce(is_control):
    with support.start_cluster(group_count=1, coordinator_count=1) as cluster:
        connections = [support.connect(cluster.urls[0]) for _ in STATEMENTS]
        connections[0].execute("CREATE TABLE accounts (id int PRIMARY KEY); INSERT INTO accounts VALUES (1); "
                               "CREATE TABLE receipts (id serial PRIMARY KEY, account_id int REFERENCES accounts)")
        for connection in connections:
            connection.execute("BEGIN; SELECT count(*) FROM accounts; SET statement_timeout = '500ms'")
        paused_nodes = [] if is_control else cluster.get_nodes(role="manager")[:2]
        for node in paused_nodes:
            cluster.send_signal(node, signal.SIGSTOP)
        time.sleep(0.2)
        durations_s = concurrent.futures.ThreadPoolExecutor().map(measure_duration_s, connections, STATEMENTS)
        time.sleep(2 * MAX_DURATION_S)
        for node in paused_nodes:
            cluster.send_signal(node, signal.SIGCONT)
        return [f"{statement} ran for {duration_s:.1f} s with statement_timeout = 500 ms"
                for statement, duration_s in zip(STATEMENTS, durations_s) if duration_s > MAX_DURATION_S]


support.run_reproduction(reproduce)
