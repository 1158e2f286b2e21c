# Restoring one database into a live cluster silently recreates each dropped role with its password and memberships, so it reads the live databases again

Found at 3f5e11b6 by the model-run tests of the area `privileges` (security, plain use). The test's docstring has the promise, the symptom and the cause.

Fix: none yet.

Test: `tests/regressions/security/restore_revives_dropped_login.py`.
