# After a policy's function has been made VOLATILE, a query still calls it once instead of for each row

Found at 3f5e11b6 by the model-run tests of the area `design` (wrong, rare use). The test's docstring has the promise, the symptom and the cause.

Fix: that of `default_keeps_old_volatility.md`, which covers every stored expression of a table.

Test: `tests/regressions/definitions/policy_keeps_old_volatility.py`.
