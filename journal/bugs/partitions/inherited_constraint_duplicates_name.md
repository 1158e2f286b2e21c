# A parent's new constraint can take the name of a partition's own, so a backup or a dump does not restore whole

Found by a model-run tester of partitions and restores, with random DDL against PostgreSQL 15 (promise, rare use). 3f5e11b6 has it too.
`snapshard backup` announced an omitted `ATTACH PARTITION`, and loading a dump gave "constraint already exists".

Cause: `DefectFinder::CheckConstraints()` compares only the names of checks with each other, and `InheritForeignKeys()` neither adopts nor renames a partition's key.

Fix: the names of a partition's checks, keys and foreign keys must all differ (42710). A parent's foreign key replaces a partition's equal one of the same name when its build ends, so a failed build leaves that one.
A restore still accepts the duplicates of an earlier release. Unlike PostgreSQL, a different foreign key of that name gives 42710, because an inherited copy cannot have another name.

Test: `tests/regressions/partitions/inherited_constraint_duplicates_name.py`.
