# Transactions with a NOTIFY block a coordinator that has many idle sessions

Found at 3f5e11b6 by the model-run tests of the area `stress`. The test's docstring has the promise, the symptom and the cause.

Fix: `NotificationHub` indexes the listeners by channel, so a notification visits no other session. Senders still get no backpressure.

Test: `tests/regressions/notifications/notify_rate_stalls_other_coordinator.py`.
