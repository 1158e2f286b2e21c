# A correlated subquery computes its lookup key for outer rows that its own first condition excludes, so the query fails

Found by the model-run tests of the area `applications`. Line numbers are those of the tested commit.

- Severity: promise
- Trigger: plain use
- Promise: Q1, Q13
- Expected: 1|shop and 2|NULL, as on PostgreSQL 15, which tests a condition on the outer row before it scans.
- Got: 22P02, invalid input syntax for type bigint: "DE89". The control, whose comparison cannot use the index, succeeds.
- Cause: src/sql/planner/access_path.cc (ApplyIndex) makes the cast a scan key, and leaves the condition that reads only
    outer columns in the filter above that scan.
- Repeats: 3 of 3 runs; control 0 of 1.

Fix: src/sql/planner/late_evaluation.cc makes each operand that reads only the outer row conditional on the conjuncts that read
only that row. `tests/sql/cases/late_evaluation.sql` has further cases.

Test: `tests/regressions/queries/subquery_key_ignores_guard.py`.
