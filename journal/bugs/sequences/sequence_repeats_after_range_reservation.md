# A transaction that reserves a range of a new sequence by raising and restoring its INCREMENT makes the sequence repeat values

Found by the model-run tests of the area `ddl`. Line numbers are those of the tested commit.

- Severity: wrong
- Trigger: plain use
- Promise: D15
- Expected: no value is drawn twice; no statement calls setval or RESTART.
- Got: the value 101, which another session drew during the transaction, is drawn again after the commit.
- Cause: src/sql/ddl/sequences.cc:154-157 shifts `origin` only if a value was drawn, so the second ALTER subtracts a shift that the
first never added. ALTER SEQUENCE takes no lock, so other sessions draw from the shared counter under the committed `origin`.
- Repeats: 3 of 3 runs; control 0 of 2.

Fix: the manager keeps PostgreSQL's `last_value` and `is_called` instead of a distance, and applies the increment and the bounds itself
(`src/txn/sequence_operation.cc`). A counter of an earlier release is converted at its first use. An operation takes about 20 more bytes in the log.
`tests/sql/cases/sequences.sql` has further cases.

Test: `tests/regressions/sequences/sequence_repeats_after_range_reservation.py`.
