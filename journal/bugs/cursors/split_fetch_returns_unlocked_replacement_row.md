# After ROLLBACK TO, a suspended FETCH of a cursor with LIMIT and FOR UPDATE returns a row that is not locked

Found by the model-run tests of the area `replay`. Line numbers are those of the tested commit.

- Severity: promise (minor: PostgreSQL 15 also loses this lock; 7fa759d returns the deleted row and no replacement)
- Trigger: plain use of the extended protocol. The FETCH replaces a deleted row, after a savepoint that follows its Bind.
- Promise: docs/clients.md, Statements and cursors: if ROLLBACK TO undoes the locks of unreturned rows, the next fetch fails with 55000
- Expected: 55000, or a lock on job 4.
- Got: job 4, which another session can lock.
- Cause: PortalRows::ExtractRows() (src/coordinator/session/state/portal_rows.cc) copies the cursor's first_safe_serial_number_
  since e7e18723, although the extraction itself has locked the replacement row.
- Repeats: 3 of 3 runs; control, with RELEASE, 0 of 1; 7fa759d 0 of 1.

Fix: the execution reports whether it has locked a replacement row. If so, the extracted rows do not inherit the cursor's savepoint, and
the rollback fails them with 55000.

Test: `tests/regressions/cursors/split_fetch_returns_unlocked_replacement_row.py`.
