# A cursor or portal does not evaluate the unread columns of a locking WITH query

Found by a model-run comparison with PostgreSQL 15. It is a regression of 7b6ce3d0.

- Severity: wrong
- Trigger: plain use
- Promise: Q1
- Expected: 22012 from a division by zero in such a column, as in PostgreSQL 15.
- Got: rows, and no error.
- Cause: InlineLockingQueries() in src/sql/planner/lock_recheck.cc makes the query part of the root, whose unread columns are pruned.

Fix: none yet.

Test: `tests/regressions/resumption_unread_column_of_locking_query_loses_error.py`.
