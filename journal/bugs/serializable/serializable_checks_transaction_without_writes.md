# A SERIALIZABLE transaction that has neither written nor locked a row gets 40001 at COMMIT, if one of its statements could have

Found at 3f5e11b6 by the model-run tests of the area `isolation` (promise, plain use). The test's docstring has the promise, the symptom and the cause.

Fix: the check is omitted if the transaction has recorded no lock and no write, instead of if it has no participant. All its results then come from its snapshot, at which it is serialized. A lock that was rolled back, or a failed insertion, still counts, because it can have shown a newer row. No cost.

Test: `tests/regressions/serializable/serializable_checks_transaction_without_writes.py`.
