# Whole transactions with a foreign key check and FOR UPDATE on a few hot rows stop committing

Found by a model-run test of 45c74c04, before its release. [Ordered locks](../../ordered-locks.md#what-went-wrong) has the cause and the fix.

Test: `tests/regressions/row_locks/revoked_claims_starve_for_update.py`.
