# At SERIALIZABLE, a transaction that has checked that a key is free gets 23505 for it instead of 40001, so its client does not retry

Found at 3f5e11b6 by the model-run tests of the area `isolation` (promise, plain use). The test's docstring has the promise, the symptom and the cause.

Fix: none yet.

Test: `tests/regressions/serializable/serializable_check_then_insert_gives_23505.py`.
