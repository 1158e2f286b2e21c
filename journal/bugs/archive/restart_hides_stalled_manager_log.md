# If only the managers cannot write to the archive after a restart of all nodes, a promotion succeeds without any later commit

Found at d0d242a9 by a model-run tester of the operator's tools (loss, rare fault).

Expected: `--latest` and pg_promote() fail, as they do if only the managers restart. The data groups can write to the archive.

Result: both succeed, and omit every commit since the restart.

Cause: a data member uploads nothing until the archive has the managers' new HistoryId. LogUploader::RunRound() then reports the overdue commit only if this process has uploaded before
(`verified_checksum_`), so the restart looks like the end of the archive.

Fix: none yet.

Test: `tests/regressions/archive/restart_hides_stalled_manager_log.py`.
