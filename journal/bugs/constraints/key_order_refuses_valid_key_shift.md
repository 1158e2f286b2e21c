# Beside an on-demand WITH query, an UPDATE that shifts a unique column fails if the primary key has another order

Found by the model-run tests of the area `upserts`.

- Severity: needless failure, minor
- Trigger: plain use
- Promise: Q1
- Expected: the positions decrease by 1, as in PostgreSQL 15, where insertion order and the index on position both permit it.
- Got: 23505.
- Cause: OrderKeyUpdates() (src/sql/planner/modification_order.cc) reads the rows in primary key order, and CheckKeyCycles::is_ordered
  refuses a key that a later row releases. That assumes that the rows were inserted in primary key order.
- Repeats: every run; the control (ascending IDs) passes. 5a984fe passes, and 45c4b11 fails.

It stayed open at first. Rows do not record their order of insertion. Without the ordered check, [such shifts depended on batches and shards](../with_queries/with_query_beside_cascade_runs_whole.md).
The change stays, because the bug that it fixed silently changed other rows.

Since then, unique keys are [checked at the end of the statement](../../statement-order.md), and the test expects success.

Test: `tests/regressions/constraints/key_order_refuses_valid_key_shift.py`.
