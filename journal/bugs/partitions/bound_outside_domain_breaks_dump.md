# A partition's bound can violate the domain of its key, and PostgreSQL cannot attach that partition

Found by a model-run test of the variants of [another bug](domain_of_partition_key_breaks_dump.md). The script's docstring has the promise, the symptom and the cause.

Not fixed. `BindPartitionBound()` could evaluate the domain's checks, but `snapshard restore` creates partitions with the same statements, and must accept the bounds
of existing backups. A later `ALTER DOMAIN ... ADD CHECK` can also reject a bound, as in PostgreSQL. So a fix needs an exception for restores.

Test: `tests/regressions/partitions/bound_outside_domain_breaks_dump.py`.
