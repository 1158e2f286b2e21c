# At READ COMMITTED, ON DELETE SET DEFAULT and ON UPDATE SET DEFAULT give 23503 if a reference commits while the statement waits

Found at 3f5e11b6 by the model-run tests of the area `isolation` (promise, rare use). The test's docstring has the promise, the symptom and the cause.

Fix: none yet.

Test: `tests/regressions/constraints/set_default_fails_after_concurrent_reference.py`.
