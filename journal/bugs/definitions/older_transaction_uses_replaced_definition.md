# An older transaction writes under a replaced function, view or domain

Found by a model-run tester, on 3f5e11b6. A row that the policy's new function rejects was committed, and so were the values of an old default and an old view.

Cause: a commit depended only on the definitions of its tables and roles.

Fix: `TransactionBlock` records each routine, view and domain that a statement uses, and the commit of a writer depends on them too. Cost: any DDL on such an
object, even `GRANT`, gives 40001 to the open writers that have used it.

Test: `tests/regressions/definitions/older_transaction_uses_replaced_definition.py`.
