# Listeners in transactions each keep a copy of the undelivered notifications

Found at 3f5e11b6 by a model that read the code of a related bug. The test's docstring has the promise, the symptom and the cause.

Fix: listeners have cursors into the shared messages of `NotificationHub`. The backlog still precedes ReadyForQuery, and is written as fast as the client reads.

Test: `tests/regressions/notifications/listeners_in_transactions_exhaust_coordinator.py`.
