# remove-group discards the group's unarchived log; the standby then stops silently, and pg_promote() succeeds without later commits

Found at 3f5e11b6 by the model-run tests of the area `archive` (loss, rare fault). The test's docstring has the promise, the symptom and the cause.

Fix: none yet.

Test: `tests/regressions/archive/remove_group_discards_backlog.py`.
