# `archive restore --time` silently takes the first of two moments at which the clock showed that time

Suspected from reading, and reproduced by a model-run tester of the archive's fixes. With the clock 10 s ahead for 5 s, a restore to 12 s after the jump exits with 0 and lacks an acknowledged row.

Cause: `FindStepAfterTime()` stops reading the log soon after a crossing with a usual interval, so it does not see the correction.

With a base backup between the two moments, `LoadBackup()` silently selects the second one instead.

Fix: `CheckTimeIsUnambiguous()` verifies each plan by time, and can only refuse it. It reads the managers' log to its end, past gaps and damaged objects. It starts at the oldest base backup if the state of the
plan's one has a time after the target. The restore fails if the clock has passed the target and has then returned before it by over 1 s. The error has the ambiguous range and the other targets.

Cost: with 4,400 log objects and 30,581 commits after the target, a restore from a cached directory took 0.23 to 0.35 s instead of 0.13 to 0.14 s (four runs each, on a busy machine).
S3 was not measured. It takes one sequential request for each object, and so up to 172,800 for each day after the target. A time is also refused while the clock is still behind it at the end of the log.

Limits: a correction is not seen if the log that shows it has expired or is unreadable. If the clock was ahead, and a stop or stall then spans the target and the rest of the repeated range, the log equals that of
[a clock that was behind](regressed_clock_restores_later_state.md), and the first moment counts.

Test: `tests/regressions/archive/repeated_time_truncates_restore.py`, and `BaseBackupTest.ATimeThatTheClockHasShownTwiceIsRefused`.
