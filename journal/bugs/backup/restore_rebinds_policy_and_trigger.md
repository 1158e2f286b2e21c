# A restore that exits with 0 binds a row policy and a trigger's WHEN to a later overload, so both change their meaning

Found at 3f5e11b6 by the model-run tests of the area `design` (wrong, rare use). The test's docstring has the promise, the symptom and the cause.

Fix: that of `restore_binds_later_overload.md`. Policies and trigger conditions share its formatter.

Test: `tests/regressions/backup/restore_rebinds_policy_and_trigger.py`.
