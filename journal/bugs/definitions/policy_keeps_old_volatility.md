# After a policy's function has been made VOLATILE, a query still calls it once instead of for each row

Found at 3f5e11b6 by the model-run tests of the area `design` (wrong, rare use). The test's docstring has the promise, the symptom and the cause.

Fix: none yet.

Test: `tests/regressions/definitions/policy_keeps_old_volatility.py`.
