# `snapshard backup` exits with 0 for ten kinds of schema and data, but every restore of that backup stops midway, in nine of them without the rows

Found by the model-run tests of the area `operator`. Line numbers are those of the tested commit.

- Severity: loss
- Trigger: plain use
- Promise: O19, O17, O22
- Expected: the backup fails and names the object, or the DDL is refused, or the restore loads every row and sequence position.
- Got: "the restore is incomplete; repeat it on a new cluster" for each entry of CASES. The first is ordinary: a domain that checks `VALUE > now()`.
- Cause: src/sql/dump/schema_dump.cc:33 only parses the statements, and binds only views. By case:
domain checks are created before the rows (type_dump.cc:28), and src/backup/rejected_definitions.cc:46 relaxes only a table's checks, and only for
23514 (restore.cc:88); regtype literals are printed without schema or dependency (src/sql/catalog/format.cc:110); an identity's sequence type is
omitted (table_dump.cc:69); CREATE TYPE accepts the name of a sequence or an index; ADD COLUMN and timestamp rounding store values that input
refuses; ADD COLUMN accepts a generated column under a referential action, which ADD CONSTRAINT refuses.
- Repeats: 3 of 3 runs; control 0 of 2.

Fix: the server replays the dump on an empty catalog, so a backup knows each statement that would fail. A restore halves a
rejected chunk down to one row, drops the definition that rejects it, and adds that again after the rows, if necessary as `NOT
VALID`, which domains now support. An identity's type is dumped. A sequence or an index may take a type's name, and a referential
action may change the input of a generated column. A timestamp that rounds beyond the maximum fails with 22008; a restore names
and omits a row that already has one. The row over 32 MiB remains, as `backup/restore_omits_widened_row`.

Test: `tests/regressions/backup/backups_that_cannot_be_restored.py`.
