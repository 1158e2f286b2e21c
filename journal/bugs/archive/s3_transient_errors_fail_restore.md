# A restore from S3 fails at a 503 SlowDown that lasts 0.3 s, and at one 409 or 400 response that S3 documents as retryable

Found at 3f5e11b6 by the model-run tests of the area `archive` (promise, ordinary fault). The test's docstring has the promise, the symptom and the cause.

Fix: none yet.

Test: `tests/regressions/archive/s3_transient_errors_fail_restore.py`.
