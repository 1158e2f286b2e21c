# RESTRICT is bypassed through two cascaded tables or an UPDATE of two referenced keys, and an upsert accepts a transient duplicate

Suspected by a model that read the code, and reproduced by the model that fixed it.

- Severity: wrong (rows are deleted or changed that PostgreSQL keeps)
- Trigger: plain use
- Promise: D11, Q1
- Expected: 23503, which PostgreSQL gives for each row order, and 23505 for the upsert.
- Got: the statements succeed.
- Cause: each foreign key handled all rows of a modification before the next key did. A batch of an upsert deleted all its old
  global index entries before it inserted the new ones.

Fix: each queued row is an event with its row's key. The planner finds the steps that do not commute, and `TakeNextRun()` in
src/sql/executor/row_events.cc merges their events in key order. A changed reference, and the key that SET DEFAULT removes, are also checked at
their events, as in PostgreSQL. Steps that commute still run in one batch. The others can cost round trips per row, and a scan per row if the
referencing columns have no index. A cascade in which one row takes the old key of a later row stays one batch, or it would move references twice.
An upsert whose rows have a specified order ends its batch before a row that releases a unique key which an earlier row has taken.
`test_random_foreign_keys` in tests/sql compares random schemas with PostgreSQL, and `tests/sql/cases/referential_row_order.sql` has further cases.

Since then, a statement has [one documented order](../../statement-order.md). It gives 23503 too, and the upsert succeeds, because its final
keys are unique.

Test: `tests/regressions/constraints/foreign_key_events_fire_out_of_order.py`.
