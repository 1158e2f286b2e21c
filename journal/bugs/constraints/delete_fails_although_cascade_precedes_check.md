# A DELETE of two rows gets 23503 from a NO ACTION key, although an earlier cascading key on the same column deletes the reference

Suspected in a model-run review, and reproduced on 3f5e11b6. The test's docstring has the promise, the symptom and the cause.

Fix: a check is exempt from [the rule for several rows](../../statement-order.md) if an earlier `CASCADE` or `SET NULL` key has the same columns on both sides, and the referencing table has no trigger.
That key removes every reference directly before the check, in any order of the rows. The ordinary check still runs. Cost: none.

Test: `tests/regressions/constraints/delete_fails_although_cascade_precedes_check.py`.
