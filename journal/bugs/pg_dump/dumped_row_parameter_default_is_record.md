# PostgreSQL refuses a dumped function whose parameter of a composite or row type has DEFAULT NULL

Found at 3f5e11b6 by the model-run tests of the area `upgrade` (promise, rare use). The test's docstring has the promise, the symptom and the cause.

Fix: that default is printed as a plain NULL. No cost.

Test: `tests/regressions/pg_dump/dumped_row_parameter_default_is_record.py`.
