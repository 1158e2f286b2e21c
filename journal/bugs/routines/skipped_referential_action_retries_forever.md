# A DELETE whose cascade meets a BEFORE trigger that returns NULL is retried for 20 s without any other session, and always ends with 40001

Found at 3f5e11b6 by the model-run tests of the area `routines` (hang, rare use). The test's docstring has the promise, the symptom and the cause.

Fix: if an action can keep a reference, because it is `SET DEFAULT` or its table has triggers, a further step searches for the remaining ones under the transaction's snapshot. One that it finds gives 23503, and any other one is a conflict. The step runs only before an error. PostgreSQL instead leaves the violating row.

Test: `tests/regressions/routines/skipped_referential_action_retries_forever.py`.
