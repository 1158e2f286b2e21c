# For every other superuser the administrator does not exist: OWNER TO it fails, and a second role of its name can be created

Found by the model-run tests of the area `stress`. Line numbers are those of the tested commit.

- Severity: security
- Trigger: operator action
- Promise: S8, Q1
- Expected: CREATE ROLE fails with 42710, and OWNER TO the administrator succeeds.
- Got: OWNER TO gives 42704. CREATE USER succeeds and pg_roles lists the name twice. ALTER ROLE ... NOLOGIN PASSWORD then
  reports success, while the old password still logs in.
- Cause: src/sql/ddl/roles.cc:65-69 knows the administrator only when it is the current role, so for every other role it does not exist
  (lines 72, 97, 191). Ownership and grants are compared by name.
- Repeats: 2 of 2 runs; control 0 of 1.

Fix: The editor gets the administrator's name, and `ResolveRole()` knows it for every role. Another superuser can drop a second role of that name that
an earlier release created; no test covers that.

Test: `tests/regressions/security/administrator_name_is_not_reserved.py`.
