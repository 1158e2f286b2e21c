# A new domain of a partition key rejects a bound, and a dump then loads without that partition

Found by a model-run test of new seeds: seed 41005 of `test_random_ddl.py`. The script's docstring has the promise, the symptom and the cause.

Fix: a change of the key's domain gives `42P16`, as any other change of its type does, and as in PostgreSQL. The random test no longer excuses that difference.
Cost: such a column has to be declared with its domain. [A bound that the declared domain rejects](bound_outside_domain_breaks_dump.md) has its own fix.

Test: `tests/regressions/partitions/domain_of_partition_key_breaks_dump.py`.
