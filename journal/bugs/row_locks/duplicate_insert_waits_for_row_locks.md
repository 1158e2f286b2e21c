# An INSERT of an existing key waits for every transaction that has only locked the row, also by a foreign key check

Found by the model-run tests of the area `commit`. Line numbers are those of the tested commit.

- Severity: hang
- Trigger: plain use
- Promise: Q1, G13, G24
- Expected: 23505 at once, as in PostgreSQL.
- Got: it waits until the other transaction ends; here lock_timeout gives 55P03.
- Cause: src/datanode/request_access.cc:256 takes the kUpdate lock before it looks for a row.
- Repeats: 3 of 3 runs; control 0 of 2.

Fix: an insertion whose key is locked first looks for a committed row that the holder has not written, and reports the duplicate without a
lock. It costs each insertion one lookup in the lock table. `TransactionTest.DuplicateInsertWaitsOnlyForWriters` also covers the cases that
must wait.

Test: `tests/regressions/row_locks/duplicate_insert_waits_for_row_locks.py`.
