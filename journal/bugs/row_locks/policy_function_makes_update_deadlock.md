# If a policy calls a function, an UPDATE that assigns a unique column its own value blocks foreign key checks, so two writers of one parent deadlock

Found by a model-run tester of the fixes for policies, in a comparison with PostgreSQL 15. It is a regression of 6adf26dc, so 3f5e11b6 does not have it. The test's docstring has the promise, the symptom and the cause.

Fix: none yet.

Test: `tests/regressions/row_locks/policy_function_makes_update_deadlock.py`.
