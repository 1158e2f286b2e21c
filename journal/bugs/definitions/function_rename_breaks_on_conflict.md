# After ALTER FUNCTION ... RENAME, ON CONFLICT no longer finds a unique index that calls the function, until the table is restored

Found at 3f5e11b6 by the model-run tests of the area `upgrade` (promise, rare use). The test's docstring has the promise, the symptom and the cause.

Fix: the comparison did include the former name. The fix of `default_keeps_old_volatility.md` updates it.

Test: `tests/regressions/definitions/function_rename_breaks_on_conflict.py`.
