# Six crashes of a group's primaries on a fixed schedule fail a report that causes none of them

Found by a model's review of the guarantees. 8ee1c37 had added this exception to G7; the promise is restored, and the bug is open.

- Severity: needless failure
- Trigger: rare fault. The primary is killed 2, 12, 24, 42, 82 and 152 s after an aggregate has started.
- Promise: G7
- Expected: the report continues.
- Got: 40001, in 2 of 2 runs. It survives five of those crashes. 45c4b11 failed it at the second.
- Cause: `PrimaryLosses` attributes the crashes to the report, because each occurs while it runs, and none during its last delay.

No fix was made. A coordinator observes only when it has sent the request and when the link was lost. A read that has the kernel kill its primary after 10 s produces
the same observations as this schedule. Any rule that fails such a read after finitely many crashes (L15) therefore fails a report under the same schedule. The test of that
bound, `transactions/read_that_crashes_primaries_never_fails`, itself kills the primaries of a harmless read, and requires the 40001.

| Considered, not built | Why it does not keep both promises |
|---|---|
| More delays, random delays, or a reset of the count after a crash during a delay | They make the failure less likely but not impossible, and let some crashing reads crash more primaries |
| Growing delays without a failure | That was e9b7c64, which has no bound |
| A signal handler that records the running request | It identifies assertion failures and segmentation faults. Exhausted memory and a supervisor's response to a hang end in SIGKILL, which runs no handler |
| Running the suspected read on a standby, which failovers do not interrupt | It needs [reads on standbys](../../standby-reports.md), which were removed. Unrelated crashes of those standbys would still fail the report |

Test: `tests/regressions/transactions/six_unrelated_crashes_fail_report.py`, which is expected to fail.
