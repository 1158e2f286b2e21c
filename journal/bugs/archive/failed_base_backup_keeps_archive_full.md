# A base backup that does not fit leaves its chunks, so the archive stays full, the log is no longer uploaded, and each retry takes the space that is freed

Found at 3f5e11b6 by a model-run tester of the operator's tools (promise, ordinary fault).

Result: with 12 MiB free, an attempt fills the volume with chunks that no manifest names. After 12 MiB more are freed, the next attempt adds its own, and fails too. Only a later complete backup can expire them, and no command lists or deletes them.

Cause: BaseBackupWriter::RunRound() (src/archive/base_backup_writer.cc) draws a new attempt_id for each attempt, and removes only the local checkpoint after a failure. RemoveObjectsBefore() deletes chunks only below the number of a complete backup.

Fix: see [failed_attempts_leave_chunks](failed_attempts_leave_chunks.md).

Test: `tests/regressions/archive/failed_base_backup_keeps_archive_full.py`.
