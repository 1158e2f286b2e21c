# If one coordinator's host misses the `reload` of add-coordinator, the new coordinator's listeners silently lose its notifications

Found at 3f5e11b6 by the model-run tests of the area `upgrade` (promise, ordinary fault).

Cause: a coordinator sent notifications only to the coordinators of its configuration, but answered the monitoring link of any other, which therefore saw no failure.

Fix: a publisher closes the monitoring links of the coordinators to which it has not sent, and logs a warning. Their listeners get 57P01, as for any other possible loss. It needs no new message. [A first notification](missed_reload_loses_first_notification.md) needed a further rule.

Test: `tests/regressions/notifications/missed_reload_loses_notifications.py`.
