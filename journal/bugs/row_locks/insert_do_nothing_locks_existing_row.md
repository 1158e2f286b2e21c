# INSERT ... ON CONFLICT DO NOTHING locks the existing row, so FOR UPDATE in another session is blocked

Found by the model-run tests of the area `commit`. Line numbers are those of the tested commit.

- Severity: promise
- Trigger: plain use
- Promise: Q1, Q6, G24
- Expected: as in PostgreSQL, DO NOTHING locks nothing, and the first FOR UPDATE NOWAIT returns the row.
- Got: 55P03.
- Cause: src/sql/planner/modification_nodes.cc:201 passes kKeyShare for DO NOTHING, and
  src/sql/executor/write_operators.cc:193 keeps that lock until the transaction ends.
- Repeats: 3 of 3 runs; control 0 of 2.

Fix: DO NOTHING checks an existing row or index entry with `ShardAccess::ProbeRow()`, which keeps no lock and does not wait for a
transaction that has only locked the row.

Test: `tests/regressions/row_locks/insert_do_nothing_locks_existing_row.py`.
