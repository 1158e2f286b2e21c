# UNLISTEN discards the backlog of an idle listener

Found at 99d0e2c8 by a model-run tester of the area `sessions` (promise, rare use), in a comparison with PostgreSQL 15 and release 3f5e11b6.
It is a regression of the fix of [notifications_to_many_listeners_exhaust_coordinator](notifications_to_many_listeners_exhaust_coordinator.md). The test's docstring has the symptom and the cause.
Of 14 MB, 70 KB to 1.3 MB arrived if the `UNLISTEN` followed the first notification at once, and about 4 MB if it followed after 0.7 s without a read.

Fix: an idle session sends its backlog before it handles its next message, as it does before a ReadyForQuery. That message waits until the client has read the backlog.

Test: `tests/regressions/notifications/unlisten_discards_backlog_of_idle_listener.py`.
