# Locking cursors and portals with WITH TIES, a computed LIMIT, nested limits or a WITH query return rows that their transaction has changed

These are further cases of [a known bug](../cursors/eagerly_locking_cursor_returns_changed_rows.md), from a model-run random comparison with PostgreSQL 15.

- Severity: wrong
- Trigger: plain use: a write after the DECLARE or Bind, before or after the first fetch
- Promise: Q1
- Expected: the IDs 1, 3 and 5, as in PostgreSQL 15.
- Got: the rows at the time of the DECLARE or of the first Execute.
- Cause: CanRecheckRows() in src/sql/planner/planner.cc excludes these queries, and their portals get a command ID at the first Execute.

Fix: see that bug, and [the one of portals](../cursors/limited_locking_portal_sees_writes_since_bind.md).

Test: `tests/regressions/cursors/locking_cursor_forms_return_changed_rows.py`.
