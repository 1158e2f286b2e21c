# A SERIALIZABLE transaction that has neither written nor locked a row gets 40001 at COMMIT, if one of its statements could have

Found at 3f5e11b6 by the model-run tests of the area `isolation` (promise, plain use). The test's docstring has the promise, the symptom and the cause.

Fix: none yet.

Test: `tests/regressions/serializable/serializable_checks_transaction_without_writes.py`.
