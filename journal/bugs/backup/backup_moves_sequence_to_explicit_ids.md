# A backup beside inserts with explicit IDs moves a serial column's sequence into the range of those IDs

Found by the model-run tests of the area `maintenance`. Line numbers are those of the tested commit.

- Severity: wrong
- Trigger: plain use. A serial column also holds IDs that the application supplies from a higher range, and one is inserted during the backup.
- Promise: O17 (a backup holds the sequences), O20. pg_dump keeps the position.
- Expected: the restored sequence continues with 200001, like the source's, as it does without the concurrent inserts (--control).
- Got: backup and restore exit with 0 without a warning. The restored sequence continues above 1000000000, so the next default takes the
application's next explicit ID, whose insert then fails with 23505.
- Cause: AdvanceLaggingSequences (src/backup/backup.cc:105) assumes a concurrent setval() whenever the column's maximum differs between the backup's
snapshot and a later one. It does not check whether the sequence has moved backwards.
- Repeats: 3 of 3 runs; control 0 of 2.

Fix: a backup no longer derives a position from rows; see `backup/backup_sequence_is_behind_rows`.

Test: `tests/regressions/backup/backup_moves_sequence_to_explicit_ids.py`.
