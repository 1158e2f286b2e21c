# A report fails after a 30 s pause of its own coordinator

- Severity: needless failure
- Trigger: rare fault. The coordinator gets SIGSTOP between two statements of a read-only transaction, and SIGCONT 30 s later.
- Promise: none; G7 covers only manager and data failovers
- Expected: the next statement returns the total of the report's snapshot.
- Got: "terminating connection because the coordinator was paused for over 25 s", in 2 of 2 runs. The report survives the same pause of another coordinator.
- Cause: `SessionServer::EndSessionsAfterPauses` ends every session, so that no abandoned request runs late. It does not exempt read-only transactions.

Fixed: an open read-only transaction is exempt, and the session's expiry [pins its recent snapshots](../../failover-timing.md#a-report-whose-coordinator-pauses).

Test: `tests/regressions/transactions/report_fails_after_pause_of_its_coordinator.py`, and `ReportSurvivalTest`.
