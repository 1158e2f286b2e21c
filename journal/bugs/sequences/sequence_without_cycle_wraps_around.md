# A NO CYCLE sequence whose range is all of bigint continues at its minimum after its maximum

Found by the model-run tests of the area `ddl`. Line numbers are those of the tested commit.

- Severity: wrong
- Trigger: plain use
- Promise: D15, Q1
- Expected: 2200H after 9223372036854775807.
- Got: -9223372036854775808, which it has returned before.
- Cause: the offset in src/sql/catalog/sequence_state.cc:27 overflows, so the comparison with the range at line 28 never holds.
- Repeats: 3 of 3 runs; control 0 of 2.

Fix: the manager keeps PostgreSQL's `last_value` and `is_called` instead of a distance, and applies the increment and the bounds itself
(`src/txn/sequence_operation.cc`). A counter of an earlier release is converted at its first use. An operation takes about 20 more bytes in the log.
`tests/sql/cases/sequences.sql` has further cases.

Test: `tests/regressions/sequences/sequence_without_cycle_wraps_around.py`.
