# An UPDATE of a whole table fails with 40001 after 20 s while other sessions insert rows and update them soon afterwards

Found by the model-run tests of the area `commit`. Line numbers are those of the tested commit.

- Severity: promise
- Trigger: plain use
- Promise: G21
- Expected: the UPDATE finishes.
- Got: 40001 after 20 s.
- Cause: src/coordinator/transaction/distributed_transaction.cc:367 reserves only the rows that the failed attempt locked.
  Each new snapshot has new rows; one of them changes before the scan reaches it, so the attempt is outdated again.
- Repeats: 3 of 3 runs; control 0 of 2.

Fix: the reservation of an outdated attempt also covers the rows that its snapshot does not see, in each storage in which it has locked 256 rows
on the group, or any row from its third failure on (`NewRowReservations`). Younger transactions that lock such a row wait until the statement's
transaction ends, even if its condition excludes the row; insertions do not wait. A row that was already locked can cause a third pass.

A table lock would also stop insertions, and wait for idle transactions that hold none of the rows. `NOWAIT` and `SKIP LOCKED` ignore this
reservation, because they would otherwise skip rows that nobody locks. Workers that claim new rows in that way need [a further rule](../retries/skip_locked_workers_starve_whole_table_update.md).

Test: `tests/regressions/retries/whole_table_update_starves_beside_inserts.py`.
