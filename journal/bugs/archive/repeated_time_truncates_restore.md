# `archive restore --time` silently takes the first of two moments at which the clock showed that time

Suspected from reading, and reproduced by a model-run tester of the archive's fixes. With the clock 10 s ahead for 5 s, a restore to 12 s after the jump exits with 0 and lacks an acknowledged row.

Cause: `FindStepAfterTime()` stops reading the log soon after a crossing with a usual interval, so it does not see the correction.

Fix: none yet.

Test: `tests/regressions/archive/repeated_time_truncates_restore.py`.
