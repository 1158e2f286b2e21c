# A running standby misses a gap in a group that has no later write: it logs nothing, and pg_promote() succeeds without the gap's commits

Found at 3f5e11b6 by the model-run tests of the area `archive` (loss, rare fault). The test's docstring has the promise, the symptom and the cause.

Fix: a standby that waits for a group reads that group's head. Also, a group's log counts as the end of the archive only if the managers' log ends within 5 s and one upload interval of the first commit that
needs more. Otherwise the standby, `--latest` and `archive check` report a gap. From version 5 on the head has the interval; before that, it is [estimated](long_interval_reports_gap_before_raise.md).

Test: `tests/regressions/archive/promotion_ignores_gap_of_idle_group.py`. `StandbyTest.IsNotPromotedIfAGroupEndsLongBeforeTheManagers` and `BaseBackupTest.LatestPointIsRefusedIfAGroupEndsLongBeforeTheManagers` have a log that ends without a recorded gap.
