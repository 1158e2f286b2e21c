# A restore and a backup call an ordinary role's function as the superuser, if it overloads a built-in function in the schema public

Found at 3f5e11b6 by the model-run tests of the area `upgrade` (security, rare use). The test's docstring has the promise, the symptom and the cause.

Fix: none yet.

Test: `tests/regressions/security/restore_runs_user_function_as_superuser.py`.
