# A DELETE whose cascade meets a BEFORE trigger that returns NULL is retried for 20 s without any other session, and always ends with 40001

Found at 3f5e11b6 by the model-run tests of the area `routines` (hang, rare use). The test's docstring has the promise, the symptom and the cause.

Fix: none yet.

Test: `tests/regressions/routines/skipped_referential_action_retries_forever.py`.
