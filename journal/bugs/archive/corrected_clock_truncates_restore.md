# After the manager primary's clock has been ahead for a moment, `archive restore --time` silently omits all later commits

Found at 3f5e11b6 by a model-run tester of the operator's tools (loss, rare fault).

Result: exit status 0, and only row 1. The clock was one hour ahead for 1 s, so each target within the next hour restores the state before that second. A failover to a manager whose clock is ahead, and back, should have the same effect.

Cause: Planner::ReplaySteps() (src/archive/restore_plan.cc) stops at the first step whose time exceeds the target, and the times of RecordRestoreBounds are not monotonic. `plan_.time` is their maximum, so `archive list` also prints a latest point in the future.

Fix: if the clock jumped across the target by over 5 s, the restore reads on, and stops where the clock passed the target without a jump. It fails if the clock returned but never did that.
A target within a stop of the cluster thus reads the rest of the managers' log. A base backup whose time is below its predecessor's is not chosen by time. A time that the clock has shown twice still denotes only one of the two steps.

Test: `tests/regressions/archive/corrected_clock_truncates_restore.py`.
