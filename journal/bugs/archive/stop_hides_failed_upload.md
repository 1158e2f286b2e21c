# A stop that cannot upload the end of its log exits with 0

Found by a model while it fixed `clean_stop_omits_last_commits`. Neither a node nor `cluster stop` looked at the archive.

Fix: a member that has not finished its uploads after `drain_timeout_ms` exits with 1, and leaves the reason in `stop-error`, because a command cannot read the exit status of a process that it has not started.
While the archive is unreachable, each stop of a member takes that timeout.

Test: `tests/regressions/archive/stop_hides_failed_upload.py`.
