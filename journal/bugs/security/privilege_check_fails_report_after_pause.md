# After a pause of its coordinator, an ordinary role's report gets 40001 at its next table, while the administrator's continues

Found by the model-run tests of the area `sessions`. Line numbers are those of the tested commit.

- Severity: needless failure
- Trigger: ordinary fault
- Promise: S7
- Expected: both reports read their snapshot.
- Got: 40001, transaction was aborted when the coordinator's manager session expired.
- Cause: CheckLatestPrivileges() (src/coordinator/session/query/query_execution.cc:114) fetches the latest catalog with
TakeLatestSnapshot(), whose CheckAlive() fails a transaction that could no longer write.
- Repeats: every run; the control has no pause.

Fix: TakeLatestSnapshot() skips that check for a transaction without locks; its first locking request and its prepare still make it.
Either report still gets 40001 once cleanup has passed its snapshot, which the script prevents from a second coordinator.

Test: `tests/regressions/security/privilege_check_fails_report_after_pause.py`.
