# One bulk UPDATE with a NOTIFY trigger blocks the event loop of 300 listeners and takes gigabytes, so unrelated transactions fail

Found at 3f5e11b6 by the model-run tests of the area `stress` (crash, plain use). The test's docstring has the promise, the symptom and the cause.

Fix: none yet.

Test: `tests/regressions/notifications/notifications_to_many_listeners_exhaust_coordinator.py`.
