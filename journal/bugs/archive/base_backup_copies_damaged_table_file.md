# `archive check` accepts a base backup that has copied a damaged table file, and cannot be restored

Found at 78f3819f by a model-run tester of the operator's tools (promise, rare fault). 3f5e11b6 has it too.

Result: a bit of a table file flipped on the primary after the checkpoint of a base backup, and before the upload of that file. The base backup completed, `archive check`
exited with 0, and `archive restore --latest` failed with a checksum mismatch. From reading, the member's later repair causes no new base backup.

Cause: the store is verified only before the checkpoint. `BaseBackupWriter::UploadFiles()` reads the files again, for as long as the upload takes, and gives each chunk a new checksum.

Fix: after the upload, `CheckpointVerifier` checks the table files, the MANIFEST and CURRENT against RocksDB's own checksums. It reads them again, and compares each chunk with the uploaded one,
so a transient wrong read fails the attempt too. The next attempt verifies the live store, and finds lasting damage. `archive check` runs the same verifier on the stored chunks, for base backups of 3f5e11b6.

Cost: an attempt reads the store three times instead of twice, and `archive check` reads each chunk twice. Neither was timed.

Test: `tests/regressions/archive/base_backup_copies_damaged_table_file.py` and `check_misses_damage_before_upload.py`.
