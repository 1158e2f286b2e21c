# A transaction commits a row that violates a deferred foreign key if it then detaches the row's partition, or attaches its table

Found at 3f5e11b6 by the model-run tests of the area `design` (loss, rare use). The test's docstring has the promise, the symptom and the cause.

Fix: none yet.

Test: `tests/regressions/partitions/detach_or_attach_skips_deferred_check.py`.
