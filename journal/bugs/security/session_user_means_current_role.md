# After SET ROLE, ALTER ROLE SESSION_USER PASSWORD changes the password of the current role instead of the session's

Found by the model-run tests of the area `stress`. Line numbers are those of the tested commit.

- Severity: security
- Trigger: plain use
- Promise: Q1, S7
- Expected: SESSION_USER denotes the login role: the statement changes its password, or fails with 42501.
- Got: The password of the role from SET ROLE is replaced.
- Cause: src/sql/parser/convert_ddl.cc:349 maps SESSION_USER and CURRENT_USER to the same empty name, which src/sql/ddl/roles.cc:66
  resolves to the current role. GRANT, REVOKE, OWNER TO and AUTHORIZATION use the same conversion.
- Repeats: 3 of 3 runs; control 0 of 1.

Fix: The parser gives SESSION_USER a name of its own, which `ResolveRole()` maps to the login role. `tests/cluster/test_privileges.py` has more cases,
which also run on PostgreSQL.

Test: `tests/regressions/security/session_user_means_current_role.py`.
