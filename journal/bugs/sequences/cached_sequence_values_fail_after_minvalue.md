# After another session has raised the MINVALUE of a cached sequence, every nextval() of a session fails with "reached maximum value"

Found by the model-run tests of the area `ddl`. Line numbers are those of the tested commit.

- Severity: wrong
- Trigger: plain use
- Promise: Q1, D16
- Expected: the next value, as in PostgreSQL, which discards cached values after ALTER SEQUENCE.
- Got: 2200H on each of 20 calls.
- Cause: src/sql/catalog/sequence_state.cc:70-71 keeps a block of an older definition, and lines 82-89 do not advance past a value
that is out of range.
- Repeats: 3 of 3 runs; control 0 of 2.

Fix: a session discards a cached block that it reserved under other parameters. `tests/sql/cases/sequences.sql` has further cases.

Test: `tests/regressions/sequences/cached_sequence_values_fail_after_minvalue.py`.
