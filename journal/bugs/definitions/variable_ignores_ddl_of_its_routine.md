# A migration's DO block that alters a table and then reads it into a %ROWTYPE variable stores wrong balances, without any other session

Found at 3f5e11b6 by the model-run tests of the area `design` (loss, plain use). The test's docstring has the promise, the symptom and the cause.

Fix: none yet.

Test: `tests/regressions/definitions/variable_ignores_ddl_of_its_routine.py`.
