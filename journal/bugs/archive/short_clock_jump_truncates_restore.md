# After the manager primary's clock has been up to 5 s ahead for a moment, `archive restore --time` silently omits the next commits

Found at d0d242a9 by a model-run tester of the operator's tools (loss, rare fault).

Expected: all 3 rows, because the clock showed T only once, after row 3 was acknowledged.

Result: exit status 0, and only row 1. With a jump of 6 s instead of 4 s, the restore has all rows.

Cause: Planner::ReplaySteps() calls FindStepAfterTime() only if the first step after the target follows its predecessor by over kMaxStepIntervalUs (5 s). A smaller jump counts as ordinary
time, so the restore ends at the jump.

Fix: every restore by time reads past the first step after the target, by the length of that step's interval, which bounds a jump there. If the clock returns, the crossing with the shortest interval counts.
A correction that exceeds the interval is not that of a jump there, so the first crossing stays, [unless it exceeds 1 s](repeated_clock_jump_truncates_restore.md).

A jump that is shorter than the later crossing needed [another fix](subsecond_clock_jump_truncates_restore.md).

Test: `tests/regressions/archive/short_clock_jump_truncates_restore.py`.
