# After the manager primary's clock has been up to 5 s ahead for a moment, `archive restore --time` silently omits the next commits

Found at d0d242a9 by a model-run tester of the operator's tools (loss, rare fault).

Expected: all 3 rows, because the clock showed T only once, after row 3 was acknowledged.

Result: exit status 0, and only row 1. With a jump of 6 s instead of 4 s, the restore has all rows.

Cause: Planner::ReplaySteps() calls FindStepAfterTime() only if the first step after the target follows its predecessor by over kMaxStepIntervalUs (5 s). A smaller jump counts as ordinary
time, so the restore ends at the jump.

Fix: none yet.

Test: `tests/regressions/archive/short_clock_jump_truncates_restore.py`.
