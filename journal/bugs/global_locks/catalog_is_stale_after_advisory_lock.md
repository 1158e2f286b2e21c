# After a migration's advisory lock, the table that the previous holder created is missing from the catalog and gives 42P01

Found by the model-run tests of the area `ddl`. Line numbers are those of the tested commit.

- Severity: wrong
- Trigger: plain use
- Promise: G28
- Expected: both reads see the previous holder's commit, or get 40001.
- Got: information_schema.tables has no such row, and SELECT from the table fails with 42P01.
- Cause: src/coordinator/transaction/transaction_locks.cc:44-69 compares any_change_version with the snapshot only for accesses to user
tables. Name resolution and system tables have no such check. Any earlier query, even one without a table, fixes the snapshot.
- Repeats: 3 of 3 runs; control 0 of 2.

Fix: if the snapshot misses a previous holder and the catalog has changed, every plan fails with 40001. That includes queries which read no
catalog, because a plan does not record what it has read there. A failed `try` call no longer fixes the snapshot, so that polling for a lock
avoids the error.

Test: `tests/regressions/global_locks/catalog_is_stale_after_advisory_lock.py`.
