# TypeORM's schema synchronization of an unchanged entity drops a varchar(n) column with `collation: "C"` and adds it again, empty

Found by the model-run tests of the area `frameworks`. Line numbers are those of the tested commit.

- Severity: loss
- Trigger: plain use
- Promise: C2, Q3, C14
- Expected: as with PostgreSQL 15, every synchronize() after the first runs no DDL, and the column keeps its value. Or COLLATE "C" gives 0A000.
- Got: the second one runs ALTER COLUMN "iban" TYPE character varying COLLATE "C", which removes the length. The third sees the other length, runs
  DROP COLUMN "iban" and ADD "iban", and every value is NULL, without an error. migration:generate takes its statements from the same schema builder.
- Cause: src/sql/parser/convert_table.cc:204 accepts a column's COLLATE "C" and discards it. information_schema.columns.collation_name is always NULL
  (src/sql/system_catalog/system_views.cc:85) and attcollation is the default (relation_tables.cc:250), so TypeORM always finds a difference.
- Repeats: 3 of 3 runs; control 0 of 2.

Fix: a column stores its declared collation. The system catalog shows it, and `LIKE`, backups and `pg_dump` keep it. A column
from an earlier release has none until `ALTER COLUMN ... TYPE ... COLLATE`. `tests/sql/cases/framework_statements.sql` has further cases.

Test: `tests/regressions/sessions/typeorm_drops_column_with_collation.py`.
