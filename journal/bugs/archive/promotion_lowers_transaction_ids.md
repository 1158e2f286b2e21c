# After `snapshard restore` into a cluster that has a standby, a promotion moves transaction IDs backward

Found at 3f5e11b6 by the model-run tests of the area `archive` (wrong, rare use). The test's docstring has the promise, the symptom and the cause.

Fix: before each batch, the follower compares its own IDs with the source's `xmax`. If that is within half a range of them, it reserves a higher range and skips to it.
This also corrects a standby that has passed such a skip under 3f5e11b6. The logical restore still ignores `id-ranges`, so its IDs can lie in the range of another restored cluster.

Test: `tests/regressions/archive/promotion_lowers_transaction_ids.py`.
