# An upsert of a replicated table with a correlated subquery in SET writes all its rows before RETURNING starts a WITH query

Found by the model-run tests of the area `filters`. Line numbers are those of the tested commit.

- Severity: wrong answer in a rare statement (a regression since 7fa759d)
- Trigger: plain use
- Promise: Q1, Q6, Q13
- Expected: RETURNING of row 1 starts the other INSERT, so the upsert of row 2 gives 21000, as in PostgreSQL 15 and in 7fa759d.
- Got: the statement succeeds, and the other INSERT does nothing.
- Cause: not located. A hash-distributed table (the control) and a constant in SET both give 21000.
- Repeats: 3 of 3 runs; control 0 of 1; 7fa759d 0 of 1.

Fix: `CanAcquireLocks()` (src/sql/planner/subquery_guards.cc) searched only first children, and this upsert writes on the right side of an Apply.
It now searches all children. Until the subquery of `RETURNING` first runs, such a statement handles one row at a time.

Test: `tests/regressions/constraints/replicated_upsert_delays_returning.py`.
