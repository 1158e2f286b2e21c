# FOR UPDATE SKIP LOCKED waits for a row of a replicated table, if a foreign key check locks it between the probe and the lock

Found by the model-run tests of the area `remainders`. Line numbers are those of the tested commit.

- Severity: hang
- Trigger: plain use (the script lengthens the interval by pausing a third group)
- Promise: G24
- Expected: the statement returns or skips the row without waiting for the inserting transaction.
- Got: it waits until that transaction ends; here statement_timeout gives 57014.
- Cause: src/sql/planner/modification_nodes.cc probes the lock on every replica, and then locks them in a second round trip,
  which waits on all replicas but the first.
- Repeats: 3 of 3 runs; control 0 of 2.

Fix: no replica waits any more. If one of them skips a row in the last step, a further request releases it on the others (`LockAction::kUnlock`),
so only that race costs a round trip. A request that has skipped a key keeps skipping it: otherwise a join could return one copy of a row and unlock
it for another. The weaker modes also waited on the other replicas; they now skip a held one, because each conflicting holder needs the first replica too.

Test: `tests/regressions/row_locks/skip_locked_waits_after_probe.py`.
