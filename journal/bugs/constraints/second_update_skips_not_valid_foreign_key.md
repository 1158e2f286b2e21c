# A transaction's second update of a row succeeds although the row violates a NOT VALID foreign key

Suspected in a model-run review, and reproduced on 3f5e11b6. The test's docstring has the promise, the symptom and the cause.

Fix: none yet. The update would have to tell the check whether its transaction wrote the old row version.

Test: `tests/regressions/constraints/second_update_skips_not_valid_foreign_key.py`.
