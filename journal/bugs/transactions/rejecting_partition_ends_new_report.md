# A report in its first 5 s fails with 40001 if a filter resets its coordinator's connections for 4 s, but survives if the filter drops them

Found at 3f5e11b6 by the model-run tests of the area `commit` (promise, rare fault). The test's docstring has the promise, the symptom and the cause.

Fix: every expiry pins the session's recent snapshots. The manager cannot tell a reset by a filter from one by a crashed process's kernel.

Cost: after a coordinator has crashed or stopped, the data nodes keep superseded row versions as for a long report, until it restarts or for 60 s. Before, only a silent failure had that cost.
`InterleavingTest.SnapshotThatLapsedIsNeverServedAgain` used this bug to make a snapshot lapse. It now waits 61 s for that, and fails with the mutation "A snapshot below the horizon is never newly pinned".

Test: `InterleavingTest.RecentSnapshotOutlivesAClosedLink`, and `tests/regressions/transactions/rejecting_partition_ends_new_report.py`.
