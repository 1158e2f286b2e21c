# A partition's bound can violate the domain of its key, and PostgreSQL cannot attach that partition

Found by a model-run test of the variants of [another bug](domain_of_partition_key_breaks_dump.md). The script's docstring has the promise, the symptom and the cause.

Fix: `BindPartitionBound()` evaluates the domain's constraints, unless `check_function_bodies` is off, as it is in a restore.
Cost: none. An existing bound stays, and so does one that a later `ALTER DOMAIN ... ADD CHECK` rejects, as in PostgreSQL. PostgreSQL cannot attach such a partition from a dump.

Tests: `tests/regressions/partitions/bound_outside_domain_breaks_dump.py`, and `tests/sql/cases/partition_domains.sql`.
