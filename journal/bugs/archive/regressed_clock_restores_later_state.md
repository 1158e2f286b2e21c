# After base backups during which the clock was behind, `--time` restores a later state

Suspected at 78f3819f by a model-run tester of the operator's tools, and then reproduced by a model (wrong answer, rare fault).

Result: the clock passed T, was set back by an hour for two base backups, and was corrected. The restore to T exited with 0, and had a commit from after T.

Cause: a restore skipped only a base backup whose time is below that of its direct predecessor. From any other one, the correction looked like a stop of the cluster that includes T.

Fix: if the clock jumps across the target and never returns, the restore searches the earlier base backups and their log for a step after the target, and plans from the backup before it.
An expiry keeps those: the first retained base backup never has a time below a past time of its predecessors.

Cost: a target within a stop of the cluster reads the managers' whole retained log. A clock that was behind extends the retention by about that time.

[A clock that was only slightly behind](expiry_hides_regressed_clock.md) needed a further rule.

Test: `tests/regressions/archive/regressed_clock_restores_later_state.py`, and `BaseBackupTest.TheFirstRetainedOneHasNoRegressedTime`.
