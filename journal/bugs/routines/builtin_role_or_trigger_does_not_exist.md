# PostgreSQL's predefined roles and built-in trigger functions "do not exist" (42704, 42883), and such a role cannot be created either

Found at 3f5e11b6 by the model-run tests of the area `clients` (promise, plain use). The test's docstring has the promise, the symptom and the cause.

Fix: DDL, SET ROLE and the privilege functions give 0A000 with the name of a predefined role, and CREATE TRIGGER with that of a built-in trigger function. Neither is implemented. A cast to `regrole` and DROP ROLE still treat the role as missing.

Test: `tests/regressions/routines/builtin_role_or_trigger_does_not_exist.py`.
