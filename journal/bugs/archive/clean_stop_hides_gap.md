# After a gap in the archive, `cluster down` exits with 0 although `--latest` cannot be restored

Found at 78f3819f by a model-run tester of the operator's tools (promise, ordinary fault). In 3f5e11b6 `cluster down` never reports the archive's state.

Result: an outage exceeded `archive_backlog_mb`. The cluster was stopped after the archive was back, and before the next base backup was complete. The command exited with 0,
and `archive restore --latest` failed with the gap, so only the data directories had the commits since the outage.

Cause: `LogUploader::FinishUploads()` compares only the head's `last_index` with the committed index. Nothing checks that a complete base backup follows its `start_index`.
From reading, the same holds before the first base backup, and after a resize that the previous one cannot restore.

Cause: each member compared only the end of its archived log with its committed index.

Fix: `cluster down` then checks that the last base backup follows all gaps and has the current group count. It first waits up to `drain_timeout_ms` for one. Without one it plans a restore of `--latest`, and reports its error.

Test: `tests/regressions/archive/clean_stop_hides_gap.py`.
