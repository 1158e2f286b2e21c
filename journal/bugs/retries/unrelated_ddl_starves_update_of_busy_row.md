# An autocommit UPDATE of a busy row gets 40001 after 20 s while a job truncates an unrelated table

Found by the model-run tests of the area `protocol`. Line numbers are those of the tested commit.

- Severity: promise (starvation)
- Trigger: plain use. DDL on any object commits more often than the row's holders change: here every 0.1 s against 0.3 s.
- Promise: G16, D4 (docs/locks.md lists only changes of the transaction's own tables); docs/clients.md: "a wait and not a retry"
- Expected: the UPDATE commits after one turn of each holder, as it does without the TRUNCATE (the control).
- Got: 40001, "concurrent schema change", after 20 s, although each attempt gets the row and the definition of accounts never changes.
- Cause: after a wait for a row, DistributedTransaction::Commit() sets is_provisional, also if the catalog came with a confirmed snapshot.
CatalogState::Validate() (src/manager/catalog_state.cc) then rejects the commit for any catalog change. The decision releases the row,
so Retry() has nothing to reserve, and each attempt takes its catalog before it waits again.
- Repeats: 6 of 6 runs; control 0 of 2; 45c4b11 0 of 2, so it is a regression, probably of 41cebe0.
The holders only lock the row. With holders that update it, and so conflict with each other, the UPDATE committed (2 runs).

Fix: an attempt that fails because the catalog has changed reserves its rows, at its commit or at the confirmation of its snapshot. Its successor
then takes the catalog without a wait for those rows. Locks that were passed on cannot be reserved, so that successor passes none on. The manager's
check stays: an attempt without a confirmed snapshot may depend on any object of the catalog. After DDL, the retries on a hot row do not overlap.

Test: `tests/regressions/retries/unrelated_ddl_starves_update_of_busy_row.py`.
