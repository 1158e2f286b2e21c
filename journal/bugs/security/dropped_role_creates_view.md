# A dropped role creates a view that reads with the administrator's privileges

Found by a model that read the code.

- Severity: security
- Trigger: operator action
- Promise: S7, S8
- Expected: 42704.
- Got: The view commits with an owner that does not exist, and such an owner counts as the administrator.
- Cause: `ROLLBACK TO` restores a role that was dropped before `LOCK TABLE` renewed the catalog. `CheckRolesExist()` does not see the roles of savepoints.

Fix: `DdlEditor::Apply()` requires that the current role is in the catalog that it edits. The manager rejects the change if that catalog is not the
newest.

Test: `test_a_dropped_role_that_a_savepoint_restores_creates_no_view` in `tests/cluster/test_security.py`.
