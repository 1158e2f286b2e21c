# While a further database is restored, each SECURITY DEFINER function runs as the superuser for any role, so a tenant reads all rows or becomes a superuser

Found at 3f5e11b6 by the model-run tests of the area `privileges` (security, rare use). The test's docstring has the promise, the symptom and the cause.

Fix: none yet.

Test: `tests/regressions/security/restore_exposes_definer_functions.py`.
