# An older transaction fires a replaced trigger function

Found by a model-run tester, on 3f5e11b6. A write committed under the old body after the replacement had committed, so a total lacked its amount.

Cause: a commit depended only on the definitions of its tables and roles.

Fix: `TransactionBlock` records each routine, view and domain that a statement uses, and the commit of a writer depends on them too. Cost: any DDL on such an
object, even `GRANT`, gives 40001 to the open writers that have used it.

Test: `tests/regressions/definitions/older_transaction_fires_replaced_trigger.py`.
