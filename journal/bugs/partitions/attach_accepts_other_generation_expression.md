# ATTACH PARTITION accepts another generation expression, so a column's value depends on the table that was named, and a dump changes it

Found at 3f5e11b6 by the model-run tests of the area `upgrade` (wrong, rare use). The test's docstring has the promise and the symptom.

Cause: `MatchColumns()` compared only `is_generated`.

Fix: `ListPartitionDefects()` compares the expressions (42804). A restore still accepts the difference, because earlier backups can have it.

Test: `tests/regressions/partitions/attach_accepts_other_generation_expression.py`.
