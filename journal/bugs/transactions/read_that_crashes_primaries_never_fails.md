# A read that crashes each primary that runs it is resent once a minute without end

Found by a model's review of the fix for `transactions/two_crashes_abort_long_report`.

- Severity: hang (a regression of e9b7c64)
- Trigger: rare fault
- Promise: P5, G7
- Expected: the read fails after a few crashes. 45c4b11 stopped after two.
- Got: it is resent after every crash, which aborts the group's open transactions each time.
- Cause: `PrimaryLosses` only delayed the next attempt. Crashes after 30 s or more of the read's run were not even counted.

Fix: a plain limit on the count would fail a report under frequent unrelated crashes. So the delay after the fifth loss, 60 s or twice the run time, serves as a control
experiment. Crashes that are frequent enough to interrupt every run also occur during the delay. The read fails with 40001 only if the group has had a primary without a loss for three quarters
of the delay, and then loses one under the read. Losses after similar run times (within 25%) now count as consecutive, however long those are. A returned row resets the count.

Cost: a report that returns no row between five evenly spaced crashes waits for twice their interval. Six irregular crashes can still look like its own. Two crashing reads whose
attempts alternate evenly each take the other's crashes for unrelated ones, and a read that crashes after widely varying times above 30 s is not recognized.

Test: `tests/regressions/transactions/read_that_crashes_primaries_never_fails.py`. `PrimaryLossesTest` also checks that periodic crashes, of any period, never fail a command.
