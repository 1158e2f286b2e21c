# A READ COMMITTED client that locks in key order gets 40P01 beside whole transactions

Found by a model-run history check.

- Severity: needless failure
- Trigger: plain use. 16 interactive and 16 whole clients update 2 to 4 of 6 rows, all in key order.
- Promise: G23
- Expected: no deadlock, as in PostgreSQL.
- Got: 11 times 40P01 in 8 s; none without the whole transactions.
- Cause: a whole transaction that had locked in parallel aborted itself in such a cycle. Its retry knew no row to wait for, and was older than
  the victim, so it took the victim's next row again.

It now makes itself the probe's victim instead. The data node fails its waiting request and names the row, and the retry reserves that row before it locks any other.
A victim counts its losses by the blocker, not by the initiator, because different blockers yield in turn.

Test: `tests/regressions/row_locks/whole_transactions_cause_false_deadlock.py`, which passed 3 of 3 runs after the fix.
