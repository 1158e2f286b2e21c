# crypt() with literal arguments runs on the event loop

Found at 3f5e11b6 by the model-run tests of the area `stress`. The test's docstring has the promise, the symptom and the cause.

Fix: planning does not fold crypt(), and `TryWithBoundedCost()` unwinds instead of starting a long call. Cost: a cached plan computes the hash in each execution.

Test: `tests/regressions/resource_limits/crypt_of_literals_blocks_event_loop.py`.
