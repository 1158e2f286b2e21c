# crypt() with literal arguments runs on the event loop, so it blocks all sessions, ignores statement_timeout and aborts others' transactions

Found at 3f5e11b6 by the model-run tests of the area `stress` (hang, plain use). The test's docstring has the promise, the symptom and the cause.

Fix: none yet.

Test: `tests/regressions/resource_limits/crypt_of_literals_blocks_event_loop.py`.
