# pg_restore into Snapshard fails if a partition has two indexes with one definition

Found by a model-run tester of partitions and restores, with dumps after random DDL (promise, rare use). 3f5e11b6 has it too.
`ALTER INDEX ... ATTACH PARTITION` gave "cannot attach index"; PostgreSQL loads the same dump.

Cause: `NameInheritedIndex()` names the first unnamed copy with that definition, and `ATTACH PARTITION` accepts no other assignment.

Fix: `ALTER INDEX ... ATTACH PARTITION` exchanges the parents of two equal, built indexes of the partition. No cost.

Test: `tests/regressions/pg_dump/equal_partition_indexes_fail_restore.py`.
