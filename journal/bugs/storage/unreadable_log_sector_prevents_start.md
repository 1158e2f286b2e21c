# A member that has "repaired" an unreadable sector of its log never starts again, so its group does not resume after a restart of all nodes

Found at 3f5e11b6 by the model-run tests of the area `durability` (hang, rare fault). The test's docstring has the promise, the symptom and the cause.

Fix: none yet.

Test: `tests/regressions/storage/unreadable_log_sector_prevents_start.py`.
