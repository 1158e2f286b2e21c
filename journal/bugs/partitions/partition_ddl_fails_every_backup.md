# Some accepted DDL on partitions makes each backup exit with 1. After one kind, the restored table lacks a whole partition

Found at 3f5e11b6 by the model-run tests of the area `upgrade` (promise, rare use). The test's docstring has the promise, the symptom and the cause.

Fix: none yet.

Test: `tests/regressions/partitions/partition_ddl_fails_every_backup.py`.
