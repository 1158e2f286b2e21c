# A backup of 0.1.0 cannot be restored by this release if a stored expression now raises an error, or a generated key now has another value

Found by the model-run tests of the area `operator`. Line numbers are those of the tested commit.

- Severity: loss
- Trigger: operator action
- Promise: O24, O22 ("If a newer release evaluates a definition differently, the restore still loads the rows")
- Expected: every row is loaded and the restore reaches its last statement; a rejected definition is reported.
- Got: "the restore is incomplete; repeat it on a new cluster" for each of the four cases, with an empty table or, for the foreign key, without the
later statements: sequence positions, owners, grants and logins. A backup that this release takes of the upgraded cluster fails in the same way.
- Cause: src/backup/restore.cc:88 handles only 23514 and 23505, and src/backup/rejected_definitions.cc:18 drops only an index with an expression or a
predicate. Generated columns are not in the backup (src/sql/dump/schema_dump.cc:227), and rejected_definitions.cc:29 does not accept 23503.
- Repeats: 2 of 2 runs; control 0 of 1.

Fix: as in `backup/backups_that_cannot_be_restored`. A violated foreign key becomes `NOT VALID`, with exit status 1.
`tests/cluster/test_released_definitions.py` covers it in CI, on archives of both releases.

Test: `tests/regressions/backup/released_backup_cannot_be_restored.py`.
