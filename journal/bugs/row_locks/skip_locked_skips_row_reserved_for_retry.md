# FOR UPDATE SKIP LOCKED finds an empty queue, and NOWAIT fails, although the only other transaction has run just a SELECT on another table

Found by the model-run tests of the area `frameworks`. Line numbers are those of the tested commit.

- Severity: wrong
- Trigger: plain use
- Promise: G24, Q1
- Expected: as in PostgreSQL 15, both return the job, on which no transaction has requested a lock. src/coordinator/session/README.md says that a
  wrongly guessed retry "changes no result".
- Got: no row from SKIP LOCKED and 55P03 from NOWAIT. The other connection's previous transaction got 40001 on that row, and its next one starts
  with the same statement, as the transactions of a pooled connection often do.
- Cause: src/coordinator/session/state/transaction_block.cc:63 takes that transaction for a client's retry and reserves the row for 1 s.
  src/datanode/coordinator_link.cc:228 makes the reservation a lock holder, which SKIP LOCKED and NOWAIT treat like any other.
- Repeats: 3 of 3 runs; control 0 of 2.

Fix: a request with NOWAIT or SKIP LOCKED revokes a reservation that was made for a client's retry. That retry can then conflict on the row
again. The reservations of a server-side retry stay, because its transaction has asked for the row.

Test: `tests/regressions/row_locks/skip_locked_skips_row_reserved_for_retry.py`.
