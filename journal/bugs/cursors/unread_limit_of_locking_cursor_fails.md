# A locking cursor or portal raises the error of an inner LIMIT or OFFSET that it never reaches

Found by a model-run comparison with PostgreSQL 15. It is a regression of 7b6ce3d0.

- Severity: wrong
- Trigger: plain use
- Promise: Q1
- Expected: no rows below an outer LIMIT 0, and 22012 below an outer LIMIT 1, as in PostgreSQL 15.
- Got: 22012 for both.
- Cause: EvaluateInInitialStep() in src/sql/planner/lock_recheck.cc evaluates each computed row count before the root runs, and raises its error at once.

Fix: the initial step stores its error in `InitialStep::error_parameter`, as a subquery's does, and the Limit node raises it when it runs.
Cost: one more parameter per computed row count.

Test: `tests/regressions/cursors/unread_limit_of_locking_cursor_fails.py`.
