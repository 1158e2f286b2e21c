# A restore and a backup call an ordinary role's function as the superuser, if it overloads a built-in function in the schema public

Found at 3f5e11b6 by the model-run tests of the area `upgrade` (security, rare use). The test's docstring has the promise, the symptom and the cause.

Fix: both commands have an empty search path, and qualify the one query that precedes that setting. A violation query, also of `cluster verify`, has an index function's inlined body instead of its call. No cost.

Test: `tests/regressions/security/restore_runs_user_function_as_superuser.py`.
