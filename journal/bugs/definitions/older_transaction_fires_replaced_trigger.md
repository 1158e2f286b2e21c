# A transaction that has run any query fires the old body of a trigger function after its replacement has committed, and commits without an error

Found at 3f5e11b6 by the model-run tests of the area `history` (wrong, rare use). The test's docstring has the promise, the symptom and the cause.

Fix: none yet.

Test: `tests/regressions/definitions/older_transaction_fires_replaced_trigger.py`.
