# An ALTER TABLE that adds a column and drops its default worked as documented in 67159d07, and now fails, although the changelog gives no step for it

Found at 3f5e11b6 by the model-run tests of the area `upgrade` (promise, rare use). The test's docstring has the promise, the symptom and the cause.

Fix: none yet.

Test: `tests/regressions/upgrades/alter_table_order_has_no_step.py`.
