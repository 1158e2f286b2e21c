# A transaction that has run any query writes under a replaced policy function, default function or view, and commits without an error

Found at 3f5e11b6 by the model-run tests of the area `design` (wrong, rare use). The test's docstring has the promise, the symptom and the cause.

Fix: none yet.

Test: `tests/regressions/definitions/older_transaction_uses_replaced_definition.py`.
