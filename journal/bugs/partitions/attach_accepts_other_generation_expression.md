# ATTACH PARTITION accepts another generation expression, so a column's value depends on the table that was named, and a dump changes it

Found at 3f5e11b6 by the model-run tests of the area `upgrade` (wrong, rare use). The test's docstring has the promise, the symptom and the cause.

Fix: none yet.

Test: `tests/regressions/partitions/attach_accepts_other_generation_expression.py`.
