# A statement that takes an advisory lock and reads a system table misses the previous holder's DDL

Found by the model-run tests of the area `isolation`. Line numbers are those of the tested commit.

- Severity: wrong
- Trigger: plain use
- Promise: G28, G15, C15 (docs/locks.md: such a statement counts as reading after the lock)
- Expected: the statement sees the table of the previous holder, or gets 40001.
- Got: it returns false, and the same read in the next statement of its transaction returns true.
- Cause: system tables are no TableAccess, so Execution (src/sql/executor/execution.cc) leaves
  is_statement_reading_tables false, and StartExecution() records kFirstQueryWithoutTables. The
  subquery runs before the lock, and RefreshSnapshotWithinQuery() then moves the snapshot.
- Repeats: 3 of 3 runs; control 0 of 1. 45c4b11 has it too.

Fix: A system table counts as a table for an advisory lock in the same statement, which then needs a snapshot that includes the
previous holder.

Test: `tests/regressions/ddl/catalog_read_in_locking_statement_is_stale.py`.
