# A pg_dump that starts during an online ADD FOREIGN KEY has that key although the statement fails. In the copy, its cascade deletes rows

Found by the model-run tests of the area `operations`. Line numbers are those of the tested commit.

- Severity: wrong
- Trigger: plain use
- Promise: C3, D3, D8
- Expected: as in PostgreSQL and in `snapshard backup`, a dump has no constraint of an ALTER TABLE that has not committed.
- Got: the dump exits with 0, and has the key as NOT VALID. Likewise for ADD CHECK, which then refuses rows in the copy.
- Cause: pg_constraint (src/sql/system_catalog/relation_tables.cc) lists constraints that have a builder_id, unlike src/sql/dump/table_dump.cc:103.
  The build's SHARE UPDATE EXCLUSIVE lock admits pg_dump's ACCESS SHARE.
- Repeats: 3 of 3 runs; control 0 of 1.

Fix: `pg_constraint` and `relchecks` omit a check or a foreign key until its statement has finished. pg_dump already skips an
index that is not valid.

Test: `tests/regressions/pg_dump/dump_has_foreign_key_of_failed_alter_table.py`.
