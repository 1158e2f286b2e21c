# Some accepted DDL on partitions makes each backup exit with 1. After one kind, the restored table lacks a whole partition

Found at 3f5e11b6 by the model-run tests of the area `upgrade` (promise, rare use). The test's docstring has the promise and the symptom.

Cause: the final check counted inherited members without comparing their names, the name of an index's copy ignored the parent's new index, and `DROP COLUMN` ignored a partition's sequence.

Fix: each is corrected. `cluster verify` names the stored cases, and DDL refuses only the defects that it introduces, so it can correct them.

Test: `tests/regressions/partitions/partition_ddl_fails_every_backup.py`.
