# crypt() in a new column's default or a partition's bound runs on the event loop

Found at 3f5e11b6 by the model-run tests of the area `stress`. The test's docstring has the promise, the symptom and the cause.

Fix: `EvaluateWithBoundedCost()` leaves an expression with crypt() to the current computation, which runs the hash on another thread.

Test: `tests/regressions/resource_limits/crypt_in_ddl_blocks_event_loop.py`.
