# A role that may only create objects in its own schema runs DDL that succeeds, and from then on every backup of the whole cluster fails

Found by the model-run tests of the area `operator`. Line numbers are those of the tested commit.

- Severity: promise
- Trigger: plain use
- Promise: O17 (O19 and docs/operations.md describe the failure, but no backup exists until an operator drops the object)
- Expected: the DDL is refused, or the backup still saves all rows and writes SHA256SUMS.
- Got: "a restore would fail at ..." and no file, for a view cycle, for a view that ADD COLUMN makes too deep, and for a table definition over 16 MiB.
- Cause: src/sql/dump/schema_dump.cc:206 and :213 fail the whole dump for one object. CREATE OR REPLACE VIEW does not look for cycles,
and ALTER TABLE checks neither the dependent views' printed text (src/sql/catalog/format.cc:96) nor the size of the printed table.
- Repeats: 2 of 2 runs; control 0 of 1.

Fix: `snapshard_backup_steps` has the error of each statement. The backup saves everything, names those statements and exits with
1; a restore omits them. The rows of a table whose definition exceeds 16 MiB stay in the files. The dump also no longer runs in a
task that a timeout destroys while it is preempted.

Test: `tests/regressions/backup/ddl_makes_every_backup_fail.py`.
