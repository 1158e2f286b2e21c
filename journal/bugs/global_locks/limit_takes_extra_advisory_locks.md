# WHERE pg_try_advisory_lock(id) LIMIT 1 returns one row but locks more, and the session never learns of the other locks

Found by the model-run tests of the area `sql`. Line numbers are those of the tested commit.

- Severity: wrong
- Trigger: plain use
- Promise: Q1, G25
- Expected: 1 lock. PostgreSQL's manual does not guarantee that, but its scan stops at the first match.
- Got: 2 locks.
- Cause: src/sql/executor/row_operators.cc:84 evaluates a volatile condition for the whole input batch, which exceeds the row
  count hint (remote_operators.cc:30, fragment.cc:101). Only ProjectOperator stops at the hint.
- Repeats: 2 of 2 runs; control 0 of 1.

Fix: A filter that calls a session function stops at the row count that its parent needs, as a projection does.

Test: `tests/regressions/global_locks/limit_takes_extra_advisory_locks.py`.
