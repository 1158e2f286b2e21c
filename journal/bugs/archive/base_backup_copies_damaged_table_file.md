# `archive check` accepts a base backup that has copied a damaged table file, and cannot be restored

Found at 78f3819f by a model-run tester of the operator's tools (promise, rare fault). 3f5e11b6 has it too.

Result: a bit of a table file flipped on the primary after the checkpoint of a base backup, and before the upload of that file. The base backup completed, `archive check`
exited with 0, and `archive restore --latest` failed with a checksum mismatch. From reading, the member's later repair causes no new base backup.

Cause: the store is verified only before the checkpoint. `BaseBackupWriter::UploadFiles()` reads the files again, for as long as the upload takes, and gives each chunk a new checksum.

Fix: none yet.

Test: `tests/regressions/archive/base_backup_copies_damaged_table_file.py`.
