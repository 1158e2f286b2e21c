"""Two transactions that lock in the same order deadlock, if the one that waits for the first row is an interactive pipeline.

Open: see the known issues in README.md.
Severity: promise
Trigger: plain use
Promise: transactions that lock in one order never deadlock because of the system's own reordering (journal/lock-inversions.md, which lists this case as a limit).
Expected: as in PostgreSQL, the waiter has no lock of a later statement, so the holder locks the next rows and rolls back, and the waiter commits.
Got: a deadlock (data_deadlocks_total), which stops both until a probe finds it. The pipeline gets 40001 although no row changes.
Cause: RequestSequencer::CanSend() (src/coordinator/transaction/request_sequencer.cc) holds no request of an interactive transaction back.
Control: the waiter sends each statement after the result of the previous one.
"""

from lock_order_support import LOCK_FIRST_ROW, LOCK_NEXT_ROWS, find_violations
from support import run_reproduction

CASES = {"an interactive pipeline": (False, [LOCK_FIRST_ROW, LOCK_NEXT_ROWS])}

run_reproduction(lambda is_control: find_violations(CASES, is_control))
