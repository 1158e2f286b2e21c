"""A batch job that first takes an uncontended advisory lock cannot update a whole table beside transfers.

Severity: promise (starvation)
Trigger: plain use
Promise: G21, G16
Expected: the job commits in its second attempt, as it does without the lock (the control). README.md advises to take advisory locks first.
Got: 40001 after 20 s, although no other session uses the lock. LOCK TABLE on an unrelated table has the same effect. 45c4b11 fails too.
Cause: DistributedTransaction::AcquireTransactionLock() (src/coordinator/transaction/distributed_transaction.cc) calls
  reservations_.Release() before every request, also one that is granted at once. So each retry releases the rows that the previous
  attempt has reserved for it, and its scan is outdated again.
Repeats: 3 of 3 runs; control 0 of 3.
"""

import threading
import time

import support
from commit_support import create_accounts, format_transfer, run_query_string, start_query_string

# pg_sleep() stands for the duration of a large scan. A table of 60,000 rows fails without it.
BATCH_JOB = "SELECT pg_sleep(0.5) FROM rates; UPDATE accounts SET balance = balance + 1"
# The lock statement, and the number of concurrent jobs.
CASES = [("SELECT pg_advisory_xact_lock(42); ", 1), ("LOCK TABLE rates; ", 1), ("SELECT pg_advisory_xact_lock(42); ", 3)]


def run_transfers(connection):
    while True:
        for source_id, target_id in ((1, 2), (2, 1)):
            run_query_string(connection, format_transfer(source_id, target_id))
            time.sleep(0.01)


def reproduce(is_control):
    with support.start_cluster() as cluster:
        client = support.connect(cluster.urls[0])
        create_accounts(client)
        client.execute("CREATE TABLE rates (rate int); INSERT INTO rates VALUES (1)")
        threading.Thread(target=run_transfers, args=(support.connect(cluster.urls[1]),), daemon=True).start()
        violations = []
        for lock_statement, job_count in [("", 1)] if is_control else CASES:
            jobs = [start_query_string(support.connect(cluster.urls[0]), f"BEGIN; {lock_statement}{BATCH_JOB}; COMMIT", delay_s=0)
                    for _ in range(job_count)]
            responses = [job.result(120) for job in jobs]
            violations += [f"{job_count} jobs with {lock_statement}{response.message}" for response in responses if response.sqlstate]
        return violations


support.run_reproduction(reproduce)
