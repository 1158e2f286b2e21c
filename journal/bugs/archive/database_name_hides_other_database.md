# If database_name is set to the name of a further database, its clients silently read and write the configured one, and its backup copies that one

Found at 3f5e11b6 by the model-run tests of the area `upgrade` (wrong, rare use). The test's docstring has the promise, the symptom and the cause.

Fix: `ResolveDatabase()` fails with 42P04 if the name denotes both databases. So logins, `backup` and `cluster verify` fail until `database_name` is changed again. A coordinator cannot refuse to start, because it has no catalog then.

Test: `tests/regressions/archive/database_name_hides_other_database.py`.
