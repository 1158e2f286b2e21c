# After a canceled resize, `cluster down` waits for a base backup that is not due

Found by a model-run tester in random resizes with an archive. The test's docstring has the promise and the symptom.

Result: with the defaults, the command took 10 to 12 s instead of at most 2 s, at each stop until the next base backup. It exits with 0, and the archive is complete.
It also took 12 s after a `remove-group` whose next base backup completed while the leaving group still ran.

Cause: by reading, `HasCurrentBaseBackup()` takes a group that has a part of the last base backup, but is not among its groups, for one that may have had buckets since.
A canceled group never had any, so the managers request no base backup, and `WaitForBaseBackup()` runs to its timeout. The command then plans a whole restore, which reads the managers' log since that backup.

Fix: `cluster down` asks the manager primary for the version of the bucket map, and the wait compares it with that of the last base backup. Without an answer, it waits as before.
The check after the stop, which decides the exit status, is unchanged, so it still plans a whole restore in this case.

Cost: one request to the managers, which takes 2 s longer for each hung manager that it tries.

Test: `tests/regressions/archive/down_waits_for_backup_after_canceled_resize.py`.
