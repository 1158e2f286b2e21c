# currval() in an INSERT stores the ID of an earlier row instead of the ID that the row's own default draws

Found by the model-run tests of the area `sql`. Line numbers are those of the tested commit.

- Severity: loss
- Trigger: plain use
- Promise: Q1, Q9, D12
- Expected: root_id = id in each inserted row, and RETURNING shows each row's own currval().
- Got: root_id is the ID from before the statement, and RETURNING shows the last ID of the batch.
- Cause: src/sql/binder/bind_insert.cc:136-144,176 evaluates defaults in a projection above the supplied values, and each
  operator handles a whole batch. PostgreSQL evaluates one row at a time, in column order.
- Repeats: 2 of 2 runs; control 0 of 1.

Fix: A row with a stateful call is evaluated in the order of PostgreSQL, and a statement in which one call can read what another
changes passes one row at a time through the operators of the coordinator. Cost: such a statement sends one request per row.
`tests/sql/cases/volatile_calls.sql` has related cases.

Test: `tests/regressions/sequences/currval_in_insert_stores_earlier_id.py`.
