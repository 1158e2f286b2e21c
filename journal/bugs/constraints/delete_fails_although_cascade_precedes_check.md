# A DELETE of two rows gets 23503 from a NO ACTION key, although an earlier cascading key on the same column deletes the reference

Suspected in a model-run review, and reproduced on 3f5e11b6. The test's docstring has the promise, the symptom and the cause.

Fix: none yet. [The order within a statement](../../statement-order.md) errs toward the error, because laxer rules have deleted protected rows.

Test: `tests/regressions/constraints/delete_fails_although_cascade_precedes_check.py`.
