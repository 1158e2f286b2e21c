# If a few large transactions with notifications commit together, all listeners of the other coordinators get 57P01, without any fault and on any channel

Found at 3f5e11b6 by the model-run tests of the area `stress` (promise, rare use).

Cause: a link with 32 MiB of unanswered notifications was closed at once, however young they were.

Fix: a session that has published waits before its next message while a link is that full. The link is closed only after 5 s without a reply.
Cost: each session can add one request's notifications above the limit, and a slow link delays the sessions that notify.

Test: `tests/regressions/notifications/notification_burst_disconnects_listeners.py`.
