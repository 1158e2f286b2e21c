# If the clock was behind during the oldest retained base backup, `archive restore --time` can restore commits after the target

Found at d0d242a9 by a model-run tester of the operator's tools (wrong, rare fault).

Expected: only row 1, or an error that the archive starts after the target.

Result: exit status 0, and also row 2, which was requested after the target. The clock showed that time only once.

Cause: LoadBackup() trusts a manifest's time. Only the log before that base backup shows that the clock was behind, and BackupExpiry::SelectFirstRetained() keeps it only if the time is below
that of the previous base backup.

Fix: the managers' state in each base backup already has the highest time of any earlier step, for the change feed. If that time lies after the target and within the step that crosses it,
the crossing only corrects the clock. The restore then plans from an earlier base backup, or fails if none is retained. No format changes.

Limit: an earlier jump far into the future raises that highest time for good, and so hides a later clock that is behind.

Test: `tests/regressions/archive/expiry_hides_regressed_clock.py`.
