# After a corrected jump of the clock by at most 1 s, `--time` silently omits commits

Found by a model from reading the planner (loss, rare fault).

Result: if the corrected clock passes the target in a longer interval than the jump, as in a stall, the restore ends at the jump, and omits the commits after its correction.

Cause: `FindStepAfterTime()` takes the crossing with the shortest interval, and a jump of at most 1 s looks like an ordinary interval.

Fix: it ignores such a crossing once the clock has returned before the target by at most that interval.

Cost: if that crossing was ordinary and the return was the error, the restore has the commits up to the second crossing. The clock has given them times before the target.

Test: `BaseBackupTest.ACorrectedJumpOfTheClockDoesNotDenoteATime`.
