# Nested calls and pending notifications are charged to no memory limit

Found at 3f5e11b6 by the model-run tests of the area `stress`. The test's docstring has the promise, the symptom and the cause.

Fix: each call is charged an estimated 12 KiB. So are, by their size, the texts of RAISE, ASSERT and EXECUTE, a running dynamic statement, a handled error, and the channel commands of a transaction.

Test: `tests/regressions/resource_limits/call_frames_exhaust_coordinator_memory.py`.
