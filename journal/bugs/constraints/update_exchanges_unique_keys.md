# An UPDATE or upsert whose rows exchange their unique keys succeeds where PostgreSQL gives 23505

Suspected by a model that read the code, and reproduced by the model that fixed it.

- Severity: promise
- Trigger: plain use
- Promise: Q1
- Expected: 23505, which PostgreSQL 15 gives in every row order unless the constraint is deferrable.
- Got: the statement succeeds. Its final rows are unique.
- Cause: AddFollowUps() in src/sql/planner/row_changes.cc deletes the moved rows and global entries of a batch before it inserts any.
- Repeats: every run.

Fix: the CheckKeyCycles operator looks for a cycle of rows that each take a key which the next one releases. Without a cycle,
PostgreSQL's result depends on its physical row order, so a chain such as `id = id + 1` behaves as before. The operator keeps the
changed keys in memory, and [ignores the rows beyond `work_mem`](../constraints/large_update_exchanges_unique_keys.md). A cycle can pass through
both a global and a local index, so it reads all changed unique keys. `tests/sql/cases/key_cycles.sql` has further cases.

Since then, unique keys are [checked at the end of the statement](../../statement-order.md), and the test expects success.

Test: `tests/regressions/constraints/update_exchanges_unique_keys.py`.
