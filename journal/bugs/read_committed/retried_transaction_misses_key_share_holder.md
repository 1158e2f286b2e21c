# At READ COMMITTED, a whole transaction on a busy coordinator waits for a FOR KEY SHARE holder, and its next statement misses that holder's row on another group

Found by a model-run tester of the fixes for READ COMMITTED, in a comparison with PostgreSQL 15. 3f5e11b6 has it too. In a load of 1,500 such pairs of transactions, 755 left their row behind, and none in PostgreSQL. A function or a procedure with the two deletions shows it too, in autocommit mode. It is what the fix of [the awaited holder](wait_for_key_share_holder_is_not_repeated.md) has left. The test's docstring has the promise, the symptom and the cause.

Fix: `SnapshotValidity` counts the responses to each command's locking requests on each group. An attempt ignores a wait only if an attempt whose rows it has inherited has received that response.
So each request causes at most one retry by its wait, and the pauses of trials on hot rows still cause no endless retries.

Cost: one more attempt for such a wait. A retry whose request locks other rows than its predecessor's, because its keys are random for example, still ignored that request's wait,
so [a later fix](retry_with_other_rows_ignores_wait.md) has replaced the counts.

Test: `tests/regressions/read_committed/retried_transaction_misses_key_share_holder.py`.
