# A repeated `cluster down` exits with 0 although the archive lacks acknowledged commits

Found at 78f3819f by a model-run tester of the operator's tools (loss, ordinary fault). In 3f5e11b6 even the first command exits with 0.

Result: `cluster down` failed during an outage of the archive. After the archive was back, the same command exited with 0, which promises that `--latest` has every
acknowledged commit. The restore succeeded without the commits of the outage. They are lost if the operator then deletes the data directories.

Cause: `StopNodes()` reads `stop-error` only for a process that it has stopped itself, and removes the file. From reading, it is also silent about members that have crashed, or whose stop under systemd has failed.

Fix: none yet.

Test: `tests/regressions/archive/repeated_stop_hides_failed_upload.py`.
