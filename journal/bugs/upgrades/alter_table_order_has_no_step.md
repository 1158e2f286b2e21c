# An ALTER TABLE that adds a column and drops its default worked as documented in 67159d07, and now fails, although the changelog gives no step for it

Found at 3f5e11b6 by the model-run tests of the area `upgrade` (promise, rare use).

Cause: 0.4.0 runs every `DROP` action of an `ALTER TABLE` first, as PostgreSQL does, and its upgrade steps omitted that.

Fix: the changelog of 0.4.0 has that step. The behavior is released, and stays.

Test: `tests/regressions/upgrades/alter_table_order_has_no_step.py`.
