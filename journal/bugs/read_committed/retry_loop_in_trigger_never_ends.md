# At READ COMMITTED, a trigger with the usual "UPDATE, else INSERT, retry on unique_violation" loop never ends if two sessions create one row

Found at 3f5e11b6 by the model-run tests of the area `routines` (hang, plain use). The test's docstring has the promise, the symptom and the cause.

Fix: none yet.

Test: `tests/regressions/read_committed/retry_loop_in_trigger_never_ends.py`.
