# The parameter is_superuser describes the login role, and ignores SET ROLE

Found by the model-run tests of the area `sessions`. Line numbers are those of the tested commit.

- Severity: wrong
- Trigger: plain use
- Promise: Q1
- Expected: it describes the current role, and rolls back with it, as in PostgreSQL 15.
- Got: `on` after the administrator's SET ROLE to an ordinary role.
- Cause: only the start-up (src/coordinator/session/protocol/startup.cc:251) sets it.
- Repeats: every run; the control sets a role that is a superuser.

Fix: every change of `role` also sets `is_superuser` in the same copy of the variables, so that they roll back together. It costs nothing.

Test: `tests/regressions/security/is_superuser_ignores_set_role.py`.
