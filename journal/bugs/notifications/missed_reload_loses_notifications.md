# If one coordinator's host misses the `reload` of add-coordinator, the new coordinator's listeners silently lose its notifications

Found at 3f5e11b6 by the model-run tests of the area `upgrade` (promise, ordinary fault). The test's docstring has the promise, the symptom and the cause.

Fix: none yet.

Test: `tests/regressions/notifications/missed_reload_loses_notifications.py`.
