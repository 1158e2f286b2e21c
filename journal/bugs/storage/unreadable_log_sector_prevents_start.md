# A member that has "repaired" an unreadable sector of its log never starts again, so its group does not resume after a restart of all nodes

Found at 3f5e11b6 by the model-run tests of the area `durability` (hang, rare fault). The test's docstring has the promise, the symptom and the cause.

Fix: a repair replaces the file, and a start reads a segment block by block if reading it whole fails. An unreadable block is damage. It may be transient and hide the last copy of a commit, so two members with an unreadable end of the log elect no shorter log. Cost: none without a fault.

Test: `tests/regressions/storage/unreadable_log_sector_prevents_start.py`.
