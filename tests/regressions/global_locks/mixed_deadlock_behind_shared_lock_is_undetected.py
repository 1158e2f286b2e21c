"""A deadlock of a row lock and an advisory lock lasts while a third transaction shares the row.

Severity: hang
Trigger: plain use
Promise: G29
Expected: the transaction that waits for the advisory lock gets 40001 after 1 s.
Got: both still wait after 8 s, for as long as the unrelated transaction is open.
Cause: DeadlockDetector::ListWaits() (src/datanode/deadlock_detector.cc) reports only the earliest
  holder of each awaited row, so DetectBlockedRowsPeriodically()
  (src/coordinator/transaction/global_lock_client.cc:93) does not see that its waiter blocks a row.
  row_locks/deadlock_behind_shared_lock_is_not_detected.py shows the same gap in the probes.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import support
from commit_support import create_accounts, open_transaction, start_query_string

SHARE_ROW = "SELECT 1 FROM accounts WHERE id = 1 FOR SHARE"
ADVISORY_LOCK = "SELECT pg_advisory_xact_lock(1)"


def reproduce(is_control):
    with support.start_cluster(group_count=1, coordinator_count=1) as cluster:
        url = cluster.urls[0]
        create_accounts(support.connect(url), group_count=1)
        unrelated = open_transaction(url, "SELECT 1" if is_control else SHARE_ROW)
        row_holder = open_transaction(url, SHARE_ROW)
        advisory_holder = open_transaction(url, ADVISORY_LOCK)
        futures = [
            start_query_string(advisory_holder, "UPDATE accounts SET balance = 0 WHERE id = 1"),
            start_query_string(row_holder, ADVISORY_LOCK)]
        is_resolved = support.wait_until(
            lambda: any(future.done() for future in futures), timeout_s=8)
        unrelated.execute("ROLLBACK")
        print([future.result(20) for future in futures])
        return [] if is_resolved else ["both transactions of the cycle still waited after 8 s"]


support.run_reproduction(reproduce)
