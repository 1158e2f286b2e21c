# After two manager failovers, a stream ends with 55000 "has the positions from X to Y, but not Z", the error of a lost slot, although the slot is intact

Found at 3f5e11b6 by the model-run tests of the area `feed` (promise, rare fault). The test's docstring has the promise, the symptom and the cause.

Fix: a read below the confirmed position gives 55006. Before a stream reports missing log, and invalidates its slot, it asks the manager whether another connection owns the slot or has confirmed that position.

Test: `tests/regressions/change_feed/stale_owner_fails_stream_with_55000.py`.
