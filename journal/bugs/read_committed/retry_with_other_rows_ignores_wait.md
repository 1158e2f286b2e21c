# At READ COMMITTED, the retry of a whole transaction locks a row that its first attempt did not find, waits for its FOR KEY SHARE holder, and misses that holder's insertion

Suspected in a model-run review of [an earlier fix](retried_transaction_misses_key_share_holder.md), and reproduced on d0d242a9. The test's docstring has the promise, the symptom and the cause.

Fix: every wait counts. The counts of responses, which ended the retries, are removed. Instead, [the attempt after such a failure is not whole](whole_transaction_misses_unawaited_commit.md), which also has the cost.
`SnapshotValidityTest.EachAwaitedRequestRetriesAWholeTransactionOnce` asserted that such a wait is ignored, and is replaced by `AwaitedRequestEndsTheWholeAttemptsAtReadCommitted`.

Test: `tests/regressions/read_committed/retry_with_other_rows_ignores_wait.py`.
