# If the manager primary's clock is set back while a group cannot write to the archive, a promotion succeeds without the later commits

Suspected from a model's reading, and reproduced at aa9f34eb in a model-run test (loss, rare fault).

Result: `archive check` exited with 0, and `pg_promote()` succeeded with 0 of 12 acknowledged rows. With a steady clock both fail.

Cause: `CheckIsArchiveEnd()`, and the shortcut in `BatchReader::CheckAwaitsUpload()`, subtract the time of the first commit that lacks its writes from that of a later step. The difference was negative.

Fix: both use `StepStopwatch`, which adds only the forward intervals between consecutive steps. So does the estimate of the upload interval at cluster version 4.

Cost: a jump forwards still counts as elapsed time, also if it is corrected.

Test: `tests/regressions/archive/regressed_clock_hides_stalled_group.py`.
