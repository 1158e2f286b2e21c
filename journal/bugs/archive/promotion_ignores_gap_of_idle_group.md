# A running standby misses a gap in a group that has no later write: it logs nothing, and pg_promote() succeeds without the gap's commits

Found at 3f5e11b6 by the model-run tests of the area `archive` (loss, rare fault). The test's docstring has the promise, the symptom and the cause.

Fix: none yet.

Test: `tests/regressions/archive/promotion_ignores_gap_of_idle_group.py`.
