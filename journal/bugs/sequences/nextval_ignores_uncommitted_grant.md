# Beside unrelated DDL, nextval() ignores a GRANT of its own transaction, and fails with 42501, which no client retries

Found by the model-run tests of the area `archives`. Line numbers are those of the tested commit.

- Severity: promise
- Trigger: plain use. A migration grants a sequence, sets the role and inserts, while another session creates a table (not with --control).
- Promise: D1, D4
- Expected: the second INSERT succeeds as in PostgreSQL 15, or the transaction gets the retryable 40001, as with 0dd6aaf.
- Got: 42501, permission denied for sequence.
- Cause: 6243bfc5. CheckSequencePrivilege (src/sql/catalog/catalog_functions.cc) also requires the privilege in the newest committed catalog,
which lacks the transaction's own changes.
- Repeats: 3 of 3 runs; control 0 of 1.

Fix: if the newest catalog denies the privilege, the transaction's catalog with the newest roles and grants decides, as for a table.
It keeps the objects that the transaction has changed. Only such a call pays for merging the catalogs.

Test: `tests/regressions/sequences/nextval_ignores_uncommitted_grant.py`.
