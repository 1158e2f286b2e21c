# pg_restore --jobs fails with 40001, and leaves tables without their rows

Recorded in `journal/dumps-and-frameworks.md`, and reproduced by a model.

- Severity: promise
- Trigger: plain use
- Promise: C3 (docs/clients.md excludes --jobs)
- Expected: every table is restored, as on PostgreSQL.
- Got: "could not serialize access due to a concurrent schema change", and exit status 1.
- Cause: each job truncates and loads a table in one transaction, and CatalogState::Validate() rejects
  a commit with DDL after any other DDL.

Fix: within a transaction, `TRUNCATE` of one empty table without indexes or foreign keys only locks it, so a job's transaction has
no DDL. It costs a scan for one row, which needs every group. Transactions with other DDL still abort each other.
`tests/cluster/test_schema_changes.py` has further cases.

Test: `tests/regressions/pg_dump/parallel_pg_restore_fails.py`.
