# The owner of any schema can rename it to another role's name, and then receives that role's unqualified reads and writes

Found by the model-run tests of the area `stress`. Line numbers are those of the tested commit.

- Severity: security
- Trigger: plain use
- Promise: S8, S7
- Expected: 42501. PostgreSQL requires the CREATE privilege on the database for the rename, as for CREATE SCHEMA.
- Got: The rename succeeds, and the administrator's INSERT INTO payments goes to the table of the unprivileged role.
- Cause: src/sql/ddl/objects.cc:146-153 checks only ownership, not CheckSuperuser() as line 58 does; "$user" is first in search_path.
- Repeats: 3 of 3 runs; control 0 of 1.

Fix: Only a superuser renames a schema, since only a superuser has the CREATE privilege on the database.

Test: `tests/regressions/security/schema_rename_captures_search_path.py`.
