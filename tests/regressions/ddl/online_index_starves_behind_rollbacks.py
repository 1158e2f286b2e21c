"""CREATE INDEX never finishes while workers keep updating one row's indexed column and rolling back, as for a job that always fails.

Severity: hang
Trigger: plain use
Promise: D2. docs/locks.md: writers wait "briefly before and after an online build".
Expected: the build finishes, as in PostgreSQL. It takes under a second if the workers commit.
Got: it repeats its pass until its statement_timeout, and stops the table's writers before each pass.
Cause: a pass skips the locked entry, and no writer commits one. StepRunner::WaitForNextPass() releases its table lock before the next
pass starts, so a waiting worker has locked the entry again when the pass reaches it.
"""

import threading
import time

import support
from commit_support import run_query_string
from ddl_support import executor, open_sessions

WORKER_COUNT = 3
BUILD_TIMEOUT_S = 30


def run_worker(connection, last_statement, is_finished):
    while not is_finished.is_set():
        run_query_string(connection, "BEGIN ISOLATION LEVEL READ COMMITTED")
        run_query_string(connection, "UPDATE jobs SET state = state + 1 WHERE id = 5000")
        time.sleep(0.1)
        run_query_string(connection, last_statement)


def reproduce(is_control):
    with open_sessions(1 + WORKER_COUNT) as (_, builder, *connections):
        builder.execute("CREATE TABLE jobs (id int PRIMARY KEY, state int); INSERT INTO jobs SELECT generate_series(1, 10000), 0")
        is_finished = threading.Event()
        workers = [executor.submit(run_worker, connection, "COMMIT" if is_control else "ROLLBACK", is_finished) for connection in connections]
        time.sleep(0.5)
        builder.execute(f"SET statement_timeout = '{BUILD_TIMEOUT_S}s'")
        start_time = time.monotonic()
        sqlstate = run_query_string(builder, "CREATE INDEX ON jobs (state)").sqlstate
        print(f"the build took {time.monotonic() - start_time:.1f} s")
        is_finished.set()
        for worker in workers:
            worker.result(30)
        return [] if sqlstate is None else [f"CREATE INDEX failed with {sqlstate} under a statement_timeout of {BUILD_TIMEOUT_S} s"]


support.run_reproduction(reproduce)
