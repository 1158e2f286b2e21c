"""Two transactions that lock in the same order deadlock, if the one that waits for the first row is whole and has a scan, or locks over 256 rows on a group.

Severity: promise
Trigger: plain use
Promise: transactions that lock in one order never deadlock because of the system's own reordering (journal/lock-inversions.md).
Expected: as in PostgreSQL, the waiter has no lock of a later statement, so the holder locks the next rows and rolls back, and the waiter commits.
Got: a deadlock (data_deadlocks_total), which stops both until a probe finds it. 600 clients whose transfers begin with a scanning UPDATE had 213 deadlocks in 1,695 commits.
Cause: HandleWaitReport() (src/coordinator/transaction/contended_requests.cc) ignored every report once any statement of the attempt had scanned all groups,
  and NeedsWaitReports() (src/datanode/lock_requester.cc) sent none above 256 locks on a group.
Control: the waiter sends each statement after the result of the previous one.
"""

from lock_order_support import LOCK_FIRST_ROW, LOCK_NEXT_ROWS, find_violations, format_lock
from support import run_reproduction

CASES = {
    "a whole transaction by keys": (True, [LOCK_FIRST_ROW, LOCK_NEXT_ROWS]),
    "a whole transaction with a scan of an empty table": (True, [LOCK_FIRST_ROW, LOCK_NEXT_ROWS, "DELETE FROM holds WHERE account_id = 1"]),
    "a whole transaction with 1,000 locks": (True, [LOCK_FIRST_ROW, format_lock(2, 1000)]),
}

run_reproduction(lambda is_control: find_violations(CASES, is_control))
