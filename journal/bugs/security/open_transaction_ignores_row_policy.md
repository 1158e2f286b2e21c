# An open transaction ignores a tightened row policy

Found by a model-run tester, on 3f5e11b6. After a policy had been dropped, or its role had lost a membership, an open transaction still read other tenants'
rows.

Cause: the check against the latest catalog tested only for 42501, and then ran the plan with the old policies.

Fix: the binder records the role with which each relation is used. The check compares the policies that apply to it in the snapshot and in the newest catalog,
and gives 40001 unless the newest ones allow at least as much. Cost: such a query fails where PostgreSQL applies the new policy.

Test: `tests/regressions/security/open_transaction_ignores_row_policy.py`.
