# An acknowledged INSERT ... ON CONFLICT DO NOTHING stores no row, because of a unique index whose build then fails

Found by the model-run tests of the area `ddl`. Line numbers are those of the tested commit.

- Severity: loss
- Trigger: operator action
- Promise: D8, D3
- Expected: the row is stored, or its INSERT gets an error.
- Got: the INSERT succeeds, CREATE UNIQUE INDEX ends with 57014, and the row is missing.
- Cause: src/sql/binder/bind_insert.cc:241-243 takes every unique index as an arbiter, even one in state kBuilding. Lines 227 and 259
check the state.
- Repeats: 3 of 3 runs; control 0 of 2.

Fix: a conflict in an unfinished index raises 40001, unless a valid index has already skipped the row. Leaving the index out of the arbiters
would give 23505, which the statement gets neither before nor after the build. `AnUnfinishedIndexDiscardsNoInsert` covers each distribution
and both outcomes.

Test: `tests/regressions/ddl/failed_unique_build_discards_inserts.py`.
