# TRUNCATE in a transaction block waits for an unavailable group, and meanwhile blocks the table's writers on healthy groups

Found by the model-run tests of the area `contention`. Line numbers are those of the tested commit.

- Severity: long wait (a regression of "Only lock an empty table without indexes in TRUNCATE")
- Trigger: an unavailable group
- Promise: G6; docs/locks.md lists TRUNCATE among the statements that read no rows
- Expected: the transaction commits at once, as on 7fa759d and for a table with an index (the control).
- Got: it waits for the group with its ACCESS EXCLUSIVE lock.
- Cause: IsRedundantTruncate() (src/sql/ddl/ddl.cc) scans all groups until it finds a row.
- Repeats: 3 of 3 runs; control 0 of 1; 7fa759d 0 of 1.

Fix: the scan has a timeout of 2 s, after which `TRUNCATE` changes the catalog. With an unavailable group, the table's writers
still wait for those 2 s. Jobs of `pg_restore` whose scans take longer can abort each other with 40001.

Test: `tests/regressions/ddl/truncate_waits_for_unavailable_group.py`.
