# An idle listener that was over 16 MiB behind does not get the remaining notifications after it has caught up, and is not disconnected either

Found at 3f5e11b6 by the model-run tests of the area `feed` (hang, rare use). The test's docstring has the promise, the symptom and the cause.

Fix: an idle session sends its queue each time before it waits for input, and that wait also ends when the socket has drained.

Test: `tests/regressions/notifications/slow_listener_misses_last_notifications.py`.
