# If the managers stall after a short, corrected jump of their clock, a `--time` within the stall silently omits commits

Found at 6906e39e by a model-run tester of the archive (loss, rare fault). d0d242a9 has it too.

Result: after a jump of 4 s, its correction, five commits and a stall of 6 s, a restore of a time 3 s after the jump exits with 0 and has none of the five.

Cause: `FindStepAfterTime()` takes the crossing with the shortest interval. That is the jump if the stall or stop across the target is longer.

Fix: of several crossings, `SelectCrossing()` accepts the shortest only if its interval is at most 1 s. Otherwise the restore fails, and prints the two step times of each crossing.

Cost: a restore of such a time fails also if the shortest crossing is the right one.

A jump of at most 1 s needed [another fix](subsecond_clock_jump_truncates_restore.md).

Test: `tests/regressions/archive/stall_after_clock_jump_truncates_restore.py`.
