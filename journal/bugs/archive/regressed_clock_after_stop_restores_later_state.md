# If the clock is briefly behind after a stop of the cluster, a `--time` within the stop silently includes later commits

Found at 6906e39e by a model-run tester of the archive (wrong, rare fault). d0d242a9 has it too.

Result: after a stop of 6 s, a commit, and a regression of the clock by 4 s that is corrected at once, a restore of the end of the stop has that commit. A regression of 15 s is refused.

Cause: as in [the opposite order](stall_after_clock_jump_truncates_restore.md), `FindStepAfterTime()` takes the crossing with the shortest interval, although the clock has shown the target in neither.

Fix: the same as for the opposite order, with the same cost and limit. The restore fails, and prints the candidate times.

Test: `tests/regressions/archive/regressed_clock_after_stop_restores_later_state.py`.
