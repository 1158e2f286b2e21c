# A conditionally read WITH query runs first, although a foreign key links its table to the one that the statement writes

Found by the model-run tests of the area `ordering`.

- Severity: needless failure, in an order that PostgreSQL documents as unpredictable
- Trigger: plain use
- Promise: Q1
- Expected: ON DELETE SET NULL clears the new reference before its check, as in PostgreSQL 15.
- Got: 23503. In the opposite case, a statement succeeds with valid rows where PostgreSQL gives 23503.
- Cause: TableConflicts (src/sql/planner/table_conflicts.cc) relates only the nodes that use the same table.

It stayed open at first.

Since then, a statement has [one documented order](../../statement-order.md), and the test accepts each outcome that the manual allows.

Test: `tests/regressions/with_queries/with_query_precedes_write_of_linked_table.py`.
