# SELECT ... FOR UPDATE returns no rows if an unused CASE branch of its select list reads a WITH query that updates them

Found by the model-run tests of the area `archives`. Line numbers are those of the tested commit.

- Severity: wrong
- Trigger: plain use (--control omits the subquery). It belongs to the known issue of the order of WITH queries, but 0dd6aaf answers correctly.
- Promise: Q1, Q6
- Expected: both rows, as in PostgreSQL 15.
- Got: no rows.
- Cause: b81ed22b. CountTableUses (src/sql/planner/modification_order.cc) sets keeps_static_order_ for any subquery in a select list above locks,
so the UPDATE runs first, and the locking query skips its rows.
- Repeats: 3 of 3 runs; control 0 of 1.

Fix: a locking clause omits updated rows only if the statement is certain to read the updating query, or runs it on demand.

Test: `tests/regressions/with_queries/for_update_loses_rows_beside_unread_with_query.py`.
