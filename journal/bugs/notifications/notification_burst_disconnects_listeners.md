# If a few large transactions with notifications commit together, all listeners of the other coordinators get 57P01, without any fault and on any channel

Found at 3f5e11b6 by the model-run tests of the area `stress` (promise, rare use). The test's docstring has the promise, the symptom and the cause.

Fix: none yet.

Test: `tests/regressions/notifications/notification_burst_disconnects_listeners.py`.
