# A bulk NOTIFY to 300 listeners blocks their event loop and takes gigabytes

Found at 3f5e11b6 by the model-run tests of the area `stress`. The test's docstring has the promise, the symptom and the cause.

Fix: `NotificationHub` stores each notification once per loop, charges it to `query_memory_mb`, and sends about 4 MiB in each turn, as fast as each client reads. Cost: a listener whose backlog exceeds its share of that memory is disconnected with 53200.

Test: `tests/regressions/notifications/notifications_to_many_listeners_exhaust_coordinator.py`.
