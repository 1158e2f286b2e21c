# Transactions with a NOTIFY on one coordinator block another one that has many idle sessions, although no session listens

Found at 3f5e11b6 by the model-run tests of the area `stress` (hang, plain use). The test's docstring has the promise, the symptom and the cause.

Fix: none yet.

Test: `tests/regressions/notifications/notify_rate_stalls_other_coordinator.py`.
