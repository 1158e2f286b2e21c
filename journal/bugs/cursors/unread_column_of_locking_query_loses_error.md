# A cursor or portal does not evaluate the unread columns of a locking WITH query

Found by a model-run comparison with PostgreSQL 15. It is a regression of 7b6ce3d0.

- Severity: wrong
- Trigger: plain use
- Promise: Q1
- Expected: 22012 from a division by zero in such a column, as in PostgreSQL 15.
- Got: rows, and no error.
- Cause: InlineLockingQueries() in src/sql/planner/lock_recheck.cc makes the query part of the root, whose unread columns are pruned.

It stayed open at first. In an attempt, InlineLockingQueries() returned the columns of the inlined queries, except below a constant false condition, and the
root requested them beside its output columns. The script passed. Of 1,812 random cases with an unread column, 213 then matched PostgreSQL that had
not, but 39 no longer did, so the attempt was discarded. 5a984fe differs from PostgreSQL in those 39 too.

- 38 had the outer condition `(SELECT false)`, below which PostgreSQL does not run the WITH query.
- One had a volatile condition and a LIMIT, and gave 22012 from a correlated subquery for a row beyond the limit.

A fix has to skip the input of a false condition that reads no row, and must not evaluate the columns ahead of the fetches.

Since then, a cursor or portal [locks each row when it is fetched](../../locking-cursors.md). That fixed it.

Test: `tests/regressions/cursors/unread_column_of_locking_query_loses_error.py`.
