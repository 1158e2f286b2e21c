"""A whole transaction with an uncontended table lock, a write, a busy advisory lock and a read never commits.

Severity: needless failure
Trigger: plain use. The table lock can also be that of DDL, such as ALTER TABLE.
Promise: G16, G28 (docs/locks.md: "the automatic retry of a transaction keeps its transaction-level advisory locks")
Expected: the third attempt commits, as it does without LOCK TABLE (the control).
Got: 40001 after 20 s.
Cause: TransactionLocks::HandleMissedHolder() (src/coordinator/transaction/transaction_locks.cc)
  reserves no advisory lock if the attempt holds any table lock, and ExtendReservations() covers
  table locks only without row locks. Unlike in retries/retry_with_rows_starves_at_busy_table_lock, only
  the advisory lock is contended.
Repeats: 3 of 3 runs on 5a984fe; control 0 of 1; 45c4b11 1 of 1. Under random load, once with
  pg_current_snapshot() instead of a table lock.
"""

import threading
import time

import support
from commit_support import create_accounts, run_query_string

LOCK = "SELECT pg_advisory_xact_lock(1)"
COMPETITOR_COUNT = 3


def hold_lock_repeatedly(connection):
    while not connection.closed:
        run_query_string(connection, f"{LOCK}; SELECT pg_sleep(0.02)")


def reproduce(is_control):
    with support.start_cluster(group_count=1, coordinator_count=1) as cluster:
        client = support.connect(cluster.urls[0])
        create_accounts(client, group_count=1)
        for _ in range(COMPETITOR_COUNT):
            threading.Thread(target=hold_lock_repeatedly, args=(support.connect(cluster.urls[0]),), daemon=True).start()
        time.sleep(0.5)
        table_lock = "" if is_control else "LOCK TABLE accounts IN ROW EXCLUSIVE MODE"
        start_time = time.monotonic()
        response = run_query_string(
            client, f"BEGIN; {table_lock}; UPDATE accounts SET balance = 0 WHERE id = 1; {LOCK}; SELECT sum(balance) FROM accounts; COMMIT")
        return [f"{response.sqlstate} after {time.monotonic() - start_time:.0f} s"] if response.sqlstate == "40001" else []


support.run_reproduction(reproduce)
