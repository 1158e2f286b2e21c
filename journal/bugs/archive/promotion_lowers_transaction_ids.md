# After `snapshard restore` into a cluster that has a standby, a promotion moves transaction IDs backward

Found at 3f5e11b6 by the model-run tests of the area `archive` (wrong, rare use). The test's docstring has the promise, the symptom and the cause.

Fix: none yet.

Test: `tests/regressions/archive/promotion_lowers_transaction_ids.py`.
