# After a default's function has been made VOLATILE, UPDATE ... SET column = DEFAULT still calls it once, and stores one value in all rows

Found at 3f5e11b6 by the model-run tests of the area `routines` (loss, rare use). The test's docstring has the promise, the symptom and the cause.

Fix: each change of a routine updates the name and the volatility in all stored calls of it. Cost: such a change locks the tables whose expressions it updates. Decoding a catalog corrects the calls that 3f5e11b6 left outdated, at the cost of one pass over each decoded table's expressions.

Test: `tests/regressions/definitions/default_keeps_old_volatility.py`.
