# A restore exits with 0, but distributes a table by another column than the source did

Found by the model-run tests of the area `operator`. Line numbers are those of the tested commit.

- Severity: promise
- Trigger: plain use
- Promise: O17
- Expected: the restored table is hashed by `id`, as in the source.
- Got: it is hashed by `currency`, so all 1,000 rows are on one group, and a search by `id` asks every group.
- Cause: src/sql/dump/table_dump.cc:110 omits DISTRIBUTE BY unless it was written, but an implicit column depends on the table's history:
src/sql/ddl/table_creation.cc:141 keeps it when the primary key is dropped. src/sql/system_catalog/relation_tables.cc:78 has the same test for pg_dump.
- Repeats: 2 of 2 runs; control 0 of 1.

Fix: a backup and `pg_dump` state the distribution whenever `CREATE TABLE` would choose another one. The restored table then
counts as explicitly distributed.

Test: `tests/regressions/backup/restore_changes_distribution_column.py`.
