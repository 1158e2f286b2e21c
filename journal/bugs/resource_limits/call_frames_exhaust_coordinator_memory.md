# Nested calls and pending notifications are charged to no memory limit, so a trigger that fires itself in many sessions exhausts the coordinator's memory

Found at 3f5e11b6 by the model-run tests of the area `stress` (crash, rare use). The test's docstring has the promise, the symptom and the cause.

Fix: none yet.

Test: `tests/regressions/resource_limits/call_frames_exhaust_coordinator_memory.py`.
