# Two whole transactions that update one row and then alter different tables both fail after 20 s, and block the row

Found by the model-run tests of the area `isolation`. Line numbers are those of the tested commit.

- Severity: hang
- Trigger: plain use
- Promise: G29, G16, G23
- Expected: each is aborted once after 1 s, the waiting writer proceeds, and all three commit within seconds.
- Got: the writer waits for 22 s, and both get 40001.
- Cause: both table locks wait for the writer, which waits for the row. A retry keeps its age, so the two
  pass the row to each other ahead of the younger writer. WaitForBlockingTableLocks()
  (src/coordinator/transaction/transaction_locks.cc) prevents this only if they request the same
  table (the control); otherwise its backoff of at most 0.5 s ends before the other's abort after 1 s.
- Repeats: 2 of 2 runs; control 0 of 1. 45c4b11 has it too.

Fix: the retry also waits, for up to 5 s, while a lock on any other table still awaits writers.

Test: `tests/regressions/ddl/two_migrations_abort_each_other_for_20_s.py`.
