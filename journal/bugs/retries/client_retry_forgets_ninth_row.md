# An interactive transaction on 9 busy rows never commits, however often its client repeats it on the same connection

Found by the model-run tests of the area `protocol`. Line numbers are those of the tested commit.

- Severity: promise (starvation)
- Trigger: plain use, such as a batch of payouts between busy accounts
- Promise: G18 (docs/clients.md: the retry waits for "each row on which it has conflicted", and "cannot conflict on those rows again")
- Expected: at most one conflict per row, so attempt 10 commits. With 8 rows (the control), attempt 9 does.
- Got: attempt 10 conflicts on row 1 again, attempt 11 on row 2, and so on without end.
- Cause: RowReservations::AddRow() (src/coordinator/transaction/row_reservations.cc) keeps only the last kMaxRowCount = 8 conflicts.
No document names this limit.
- Repeats: 3 of 3 runs; control 0 of 2.

Fix: the limit is 1,024 rows, and documented. Each failed attempt adds one row, which costs each later attempt one round trip.

Test: `tests/regressions/retries/client_retry_forgets_ninth_row.py`.
