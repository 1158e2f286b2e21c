# An open transaction still reads a table after its privilege, its role membership or its USAGE on the schema has been revoked

Found by the model-run tests of the area `remainders`. Line numbers are those of the tested commit.

- Severity: promise
- Trigger: plain use
- Promise: S7, Q1 (docs/sql.md lists the difference under Roles)
- Expected: 42501, as in PostgreSQL at REPEATABLE READ. The transaction has not read the table before the REVOKE.
- Got: the table's row.
- Cause: privileges are checked against the catalog of the transaction's snapshot. Only statements that write or lock are validated
  against later changes (RecordEffectiveRoles() in src/coordinator/session/query/query_execution.cc).
- Repeats: 3 of 3 runs; control 0 of 2.

Fix: `CheckLatestPrivileges()` plans the statement again in the snapshot's catalog with the latest roles, owners and grants, if any differ.
For roles other than the administrator, the first read of each table after a transaction's first request costs one round trip to the manager, and does
not start early. `tests/cluster/test_security.py` covers two coordinators, views and locking reads.


Test: `tests/regressions/security/open_transaction_reads_after_revoke.py`.
