# An upsert takes a global unique key that a WITH query releases only for a later row

Found by the model-run tests of the area `upserts`.

- Severity: promise, minor, in an order that PostgreSQL documents as unpredictable
- Trigger: plain use
- Promise: Q1
- Expected: 23505 for the first row, as in PostgreSQL 15.
- Got: the statement succeeds. Its final rows are unique.
- Cause: probably, DO UPDATE of the second row starts the query before the follow-ups of AddUpsert()
  (src/sql/planner/modification_nodes.cc) have written the global index entry of the first row.
- Repeats: every run; the control (the query is not read) passes. 5a984fe passes, and 45c4b11 passes.

It stayed open at first, and none was implemented. The change stays, because [the bug that it fixed](../with_queries/upsert_of_locked_table_starts_unread_query.md) silently changed other rows,
and did so in far more of the random statements.

Since then, unique keys are [checked at the end of the statement](../../statement-order.md), and the test expects success.

Test: `tests/regressions/constraints/global_key_check_follows_with_query.py`.
