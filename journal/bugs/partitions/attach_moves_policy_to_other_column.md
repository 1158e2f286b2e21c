# After a DROP COLUMN, ATTACH PARTITION moves a table's row policy to another column, so a tenant gets another's rows, or the coordinator crashes

Found at 3f5e11b6 by the model-run tests of the area `privileges` (security, plain use). The test's docstring has the promise and the symptom.

Cause: `RenumberColumns()` had its own list of expressions, without the policies.

Fix: it uses `VisitStoredExpressions()`. A stored policy expression that reads a missing column, or one of another type, admits no row, and `cluster verify` names it. A shift between columns of one type leaves no trace in the catalog.

Test: `tests/regressions/partitions/attach_moves_policy_to_other_column.py`.
