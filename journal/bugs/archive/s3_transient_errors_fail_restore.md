# A restore from S3 fails at a 503 SlowDown that lasts 0.3 s, and at one 409 or 400 response that S3 documents as retryable

Found at 3f5e11b6 by the model-run tests of the area `archive` (promise, ordinary fault). The test's docstring has the promise, the symptom and the cause.

Fix: requests are retried for at least 5 s with a randomized exponential backoff, also after 408, 429, `RequestTimeout`, `OperationAborted` and `ConditionalRequestConflict`. So a command takes 5 to 13 s to report an unreachable store.
Each PUT also has `Content-MD5`, which S3 requires under a default Object Lock retention.

Test: `tests/regressions/archive/s3_transient_errors_fail_restore.py`.
