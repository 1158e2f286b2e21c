# A modifying WITH query that only a later row reads takes effect before the first row, so the statement changes other rows than in PostgreSQL

Found by the model-run tests of the area `cascades`. Line numbers are those of the tested commit.

- Severity: wrong
- Trigger: plain use
- Promise: Q1
- Expected: the result of PostgreSQL 15, whose manual leaves the order of changes to one row in one statement unspecified.
- Got: the DELETE removes no row. Of 3,780 random statements whose parts change the same rows, 391 differ.
- Cause: PostgreSQL interleaves the rows of such a query with its reader's. OrderModifications() in src/sql/planner/modification_order.cc
    runs each query as a whole, and operators work on batches. Running queries at their first read made 131 statements agree and 19 differ.
- Repeats: every run.

Fix: if two nodes of a statement conflict (src/sql/planner/table_conflicts.h), a modification that EXISTS or LIMIT reads in part,
or whose first read a row can skip, runs only as far as it is read. Its table scan reaches the coordinator in key order, and an
Apply yields its earlier rows before its first run. That costs one more round trip, and the transfer of the changed rows. Single-
row modifications that are always read keep their plans. Of the same 3,780 statements, 40 still differ, and none newly.
Interleaving also beside joins left 5, but made some differ that had agreed. Scanning in index order was not enough, because a
table whose primary key is global stores its rows by row ID. [The remaining
forms](../with_queries/with_query_beside_join_runs_whole.md) keep the static order. `tests/sql/cases/interleaved_queries.sql` has
further cases.
Of 6,000 other random statements, 2 newly differ from PostgreSQL with index scans disabled. Its own result for them depends on its plan.

Since then, a statement has [one documented order](../../statement-order.md), and the test accepts each outcome that the manual allows.

Test: `tests/regressions/with_queries/with_query_runs_before_its_first_read.py`.
