# In an open transaction, SET ROLE succeeds after the membership was revoked, and the session keeps that role's privileges

Found by the model-run tests of the area `connectors`. Line numbers are those of the tested commit.

- Severity: promise
- Trigger: operator action
- Promise: S7
- Expected: SET ROLE fails with 42501, as in PostgreSQL 15, or its transaction fails with 40001.
- Got: SET ROLE and COMMIT succeed, and the session's later transactions update a table that only the revoked role may write.
- Cause: AuthorizeSetRole() (src/coordinator/session/state/variable_access.cc:21) checks only the snapshot's catalog. Unlike
CheckLatestPrivileges() it does not ask for the latest one, and the commit does not validate the login role.
- Repeats: 3 of 3 runs; control, without a query before the REVOKE, 0 of 1.

Fix: AuthorizeChange() checks every privileged variable under the snapshot's catalog, and again with the latest roles, as a query's privileges
are. Cost: after a transaction's first query, SET ROLE takes a round trip to the manager. The script now requires 42501, revokes on another
coordinator, and covers set_config(), NOSUPERUSER and log_min_duration_statement.

Test: `tests/regressions/security/set_role_ignores_revoked_membership.py`.
