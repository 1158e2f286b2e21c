# After the loss of one group's manifest, check reports an intact archive, but a restore creates a cluster that cannot start

Found at 3f5e11b6 by the model-run tests of the area `archive` (promise, rare fault). The test's docstring has the promise, the symptom and the cause.

Fix: none yet.

Test: `tests/regressions/archive/lost_manifest_makes_restore_unstartable.py`.
