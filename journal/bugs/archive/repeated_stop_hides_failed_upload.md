# A repeated `cluster down` exits with 0 although the archive lacks acknowledged commits

Found at 78f3819f by a model-run tester of the operator's tools (loss, ordinary fault). In 3f5e11b6 even the first command exits with 0.

Result: `cluster down` failed during an outage of the archive. After the archive was back, the same command exited with 0, which promises that `--latest` has every
acknowledged commit. The restore succeeded without the commits of the outage. They are lost if the operator then deletes the data directories.

Cause: `StopNodes()` reads `stop-error` only for a process that it has stopped itself, and removes the file. From reading, it is also silent about members that have crashed, or whose stop under systemd has failed.

Cause: the command read the result of an upload only from the processes that it had stopped itself, and removed that record.

Fix: a member with an archive has a file `upload-pending` from its start until a stop completes its upload. `cluster down` fails while one exists, unless the group had a primary, which has all its commits. That also covers a crashed member. One that restarts without a primary keeps the file, because it cannot know what is committed.
Cost: on the last host of a cluster, a member that crashed long ago also fails the command, because its group has no primary by then.

Test: `tests/regressions/archive/repeated_stop_hides_failed_upload.py`.
