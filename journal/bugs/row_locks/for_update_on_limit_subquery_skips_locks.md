# FOR UPDATE on a view or subquery with LIMIT leaves the rows unlocked that the outer query filters out

Found by the model-run tests of the area `sql`. Line numbers are those of the tested commit.

- Severity: promise
- Trigger: plain use
- Promise: G24, Q1 (docs/sql.md lists the difference under Locking clauses)
- Expected: as in PostgreSQL, the clause applies inside the subquery, so FOR UPDATE NOWAIT of its row 1 fails with 55P03.
- Got: another session locks row 1.
- Cause: src/sql/binder/bind_ordering.cc:239 adds LockRows above the outer query's filter, instead of inside the subquery.
- Repeats: 2 of 2 runs; control 0 of 1.

Fix: `MoveLocksBelowLimits()` puts the lock of each table below the innermost LIMIT above its scan.


Test: `tests/regressions/row_locks/for_update_on_limit_subquery_skips_locks.py`.
