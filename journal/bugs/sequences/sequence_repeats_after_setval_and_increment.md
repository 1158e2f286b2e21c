# After setval(..., false) and ALTER SEQUENCE ... INCREMENT, nextval returns values below the one that was set, and repeats one

Found by the model-run tests of the area `ddl`. Line numbers are those of the tested commit.

- Severity: wrong
- Trigger: plain use
- Promise: D15, Q1
- Expected: 1, 11, 21, and then 22, 23, ...
- Got: 1, 11, 21, and then 13, 14, ..., 21, 22.
- Cause: src/sql/catalog/sequence_state.cc:101 does not record is_called, so src/sql/ddl/sequences.cc:154-157 subtracts the old
increment from a position that no nextval has advanced.
- Repeats: 3 of 3 runs; control 0 of 2.

Fix: the manager keeps PostgreSQL's `last_value` and `is_called` instead of a distance, and applies the increment and the bounds itself
(`src/txn/sequence_operation.cc`). A counter of an earlier release is converted at its first use. An operation takes about 20 more bytes in the log.
`tests/sql/cases/sequences.sql` has further cases.

Test: `tests/regressions/sequences/sequence_repeats_after_setval_and_increment.py`.
