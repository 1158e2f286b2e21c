# ALTER TABLE ... OWNER TO succeeds for a new owner that has no CREATE privilege on the table's schema

Found by the model-run tests of the area `stress`. Line numbers are those of the tested commit.

- Severity: security
- Trigger: plain use
- Promise: S7, Q1
- Expected: 42501, permission denied for schema, as in PostgreSQL 15.
- Got: A role that may not create in public becomes the owner of a table there, without a superuser.
- Cause: src/sql/ddl/table_alteration.cc:318-319 checks only the membership in the new role. user_types.cc:148 does the same.
- Repeats: 3 of 3 runs; control 0 of 1.

Fix: Every OWNER TO goes through `ChangeOwner()`, which checks the new owner's CREATE privilege. A sequence that a column owns also refuses another
owner than its table's now, with 0A000 as in PostgreSQL. `tests/cluster/test_privileges.py` has more cases, which also run on PostgreSQL.

Test: `tests/regressions/security/owner_change_skips_schema_privilege.py`.
