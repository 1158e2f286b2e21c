# After waiting for a row lock, a transaction reads a system catalog that lacks the previous holder's DDL, and commits

Found by the model-run tests of the area `commit`. Line numbers are those of the tested commit.

- Severity: wrong
- Trigger: plain use
- Promise: G9
- Expected: pg_tables lists the table that the previous holder created, or the transaction gets 40001.
- Got: the table is missing, and COMMIT succeeds.
- Cause: src/coordinator/transaction/attempt.h:110: HasOutdatedRead() ignores has_read_catalog, and
  distributed_transaction.cc:272 checks it only together with needs_new_snapshot, not with required_version.
- Repeats: 3 of 3 runs; control 0 of 2.

Fix: a query that accesses no table counts as a read of the catalog. If the snapshot misses an earlier holder of a lock, the query first asks the
manager whether the catalog has changed. The commit has the manager check the reads that preceded the lock, and those of system tables in other
statements.

Test: `tests/regressions/ddl/row_locker_misses_ddl_of_previous_holder.py`.
