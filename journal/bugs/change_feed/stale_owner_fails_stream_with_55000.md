# After two manager failovers, a stream ends with 55000 "has the positions from X to Y, but not Z", the error of a lost slot, although the slot is intact

Found at 3f5e11b6 by the model-run tests of the area `feed` (promise, rare fault). The test's docstring has the promise, the symptom and the cause.

Fix: none yet.

Test: `tests/regressions/change_feed/stale_owner_fails_stream_with_55000.py`.
