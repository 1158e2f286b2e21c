# VACUUM FULL never ends while a replication slot exists, although its consumer has confirmed every commit

Found at 3f5e11b6 by the model-run tests of the area `feed` (hang, plain use). The test's docstring has the promise, the symptom and the cause.

Fix: none yet.

Test: `tests/regressions/change_feed/vacuum_full_waits_for_current_slot.py`.
