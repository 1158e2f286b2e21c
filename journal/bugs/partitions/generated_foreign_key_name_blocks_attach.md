# ATTACH PARTITION fails with 42710 if a renamed table and its new parent have different foreign keys with the same generated name

Found by a model-run tester of recent fixes, in a comparison with PostgreSQL 15. It is a regression of 6c5e34fa: 78f3819f and 3f5e11b6 do not have it.

Symptom: the usual conversion of a table to a partitioned one failed, although no statement named a constraint.

Cause: a generated name is unique only within its table, and DefectFinder::CheckNamesAcrossKinds() refuses the duplicate.

Fix: as in PostgreSQL, the generated name of a check or a foreign key avoids the constraints of all tables in its schema. Tables that already have equal names need a `RENAME CONSTRAINT`.
Cost: each generated name scans the catalog's tables.

Test: `tests/regressions/partitions/generated_foreign_key_name_blocks_attach.py`.
