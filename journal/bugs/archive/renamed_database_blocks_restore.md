# After the documented rename of the first database, new base backups keep the old name, and a restore refuses the current one

Found at d0d242a9 by a model-run tester of the operator's tools (promise, plain use).

Expected: a restore from a base backup that follows the rename accepts the source's name, and a local one has that name.

Result: the first exits with 1, because the archive has the old name. The second has the old name. If a further database has taken that name since, logins to it fail with 42P04, and the
first database is unreachable until the operator edits cluster.toml.

Cause: a manifest's `database_name` is that of the manager primary's configuration at its start (BuildArchiveOptions()), and the procedure restarts no manager.

Fix: the manager primary reads the name from `cluster.toml` in each round, and requests a base backup if the last one has another name.

Cost: one more base backup for a rename, and a read of that file every 2.5 s. A restore from an earlier base backup has the name of that backup, which `archive list` prints.

Test: `tests/regressions/archive/renamed_database_blocks_restore.py`.
