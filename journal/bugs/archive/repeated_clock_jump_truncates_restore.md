# If a short jump of the manager primary's clock is followed by another one, or by a larger correction, `--time` omits the next commits

Found at aa9f34eb by a model-run review of [the fix for short jumps](short_clock_jump_truncates_restore.md) (loss, rare fault).

Result: exit status 0, and no commit since the first jump, after jumps of +3 s, +15 s and -18 s, and after jumps of +4 s and -5 s.

Cause: `FindStepAfterTime()` stops at the first step that is later than the target by the length of the first jump, and at a correction that exceeds that jump.

Fix: an idle cluster has about five steps a second, so a crossing of over 1 s may be a jump. The search then continues until the usual intervals add up to that crossing, whatever the clock does meanwhile.

Cost: if the managers stall for 1 to 5 s across the target, and the clock is set back before it within that time, the later crossing counts. That was already so for longer stalls.

Test: `tests/regressions/archive/repeated_clock_jump_truncates_restore.py`.
