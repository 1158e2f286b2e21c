# After a DROP COLUMN, ATTACH PARTITION moves a table's row policy to another column, so a tenant gets another's rows, or the coordinator crashes

Found at 3f5e11b6 by the model-run tests of the area `privileges` (security, plain use). The test's docstring has the promise, the symptom and the cause.

Fix: none yet.

Test: `tests/regressions/partitions/attach_moves_policy_to_other_column.py`.
