"""After a 40001, a transaction with NOWAIT waits for 1 s if it has the first statement of the failed one, which ran no NOWAIT.

Open: see the known issues in README.md.
Severity: promise
Trigger: plain use
Promise: G24 (docs/clients.md: "a transaction with NOWAIT or SKIP LOCKED does not wait")
Expected: 55P03 at once.
Got: 55P03 after 1 s, which the transaction's first query spends in the queue of the locked row.
Cause: TransactionBlock::RecordConflict() (src/coordinator/session/state/transaction_block.cc) omits the reservations only if the
  failed attempt has started a statement with NOWAIT or SKIP LOCKED. The protocol and the kind of portal make no difference.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import time

import support
from ddl_support import execute_each, open_sessions, try_execute

FIRST_QUERY = "SELECT count(*) FROM jobs"
LOCK_QUERY = "SELECT id FROM jobs WHERE id = 1 FOR UPDATE"


def measure_retry(worker, competitor, has_conflict):
    execute_each(worker, "BEGIN", FIRST_QUERY)
    if has_conflict:
        competitor.execute("UPDATE jobs SET attempt_count = attempt_count + 1 WHERE id = 1")
    try_execute(worker, LOCK_QUERY)
    worker.rollback()
    execute_each(competitor, "BEGIN", LOCK_QUERY)
    start_time = time.monotonic()
    try_execute(worker, "BEGIN", FIRST_QUERY, f"{LOCK_QUERY} NOWAIT")
    duration_s = time.monotonic() - start_time
    worker.rollback()
    competitor.rollback()
    return duration_s


def reproduce(is_control):
    with open_sessions() as (_, worker, competitor):
        competitor.execute("CREATE TABLE jobs (id int PRIMARY KEY, attempt_count int); INSERT INTO jobs VALUES (1, 0)")
        duration_s = min(measure_retry(worker, competitor, has_conflict=not is_control) for _ in range(3))
        return [f"the fastest of 3 transactions with NOWAIT took {duration_s:.2f} s"] if duration_s > 0.9 else []


support.run_reproduction(reproduce)
