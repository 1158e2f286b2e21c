# An upsert that has waited for the inserter of its key deadlocks with the next holder of that row

Found by reading, during the fix of [the deadlock on an existing entry](upsert_on_secondary_key_deadlocks_with_row_holder.md), and by a model-run load
of 8 upserters beside 3 workers that delete or rename their rows. That load had about 90 deadlocks per 350 upserts before both fixes.

Cause: an upsert that does not see an entry locks it exclusively. It kept that lock, or a trial's claim, when it found a row there, and then waited for the row.

Fix: it releases the lock. A trial gives the claim up, and is not ordered.

Cost: an upsert that finds an entry which is newer than its snapshot runs again, as a statement at READ COMMITTED or as a whole transaction.
Before that, its primary can restart the request up to 8 times. This was not measured.

Test: `tests/regressions/row_locks/upsert_deadlocks_when_its_row_loses_the_key.py`, which also checks the final rows.
