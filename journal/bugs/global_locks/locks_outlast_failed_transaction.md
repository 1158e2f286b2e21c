# A try-lock fails, and SKIP LOCKED skips a row, after an error has aborted the holder while its coordinator's links are delayed

Suspected in a model-run review, and reproduced on 3f5e11b6. The test's docstring has the promise, the symptom and the cause.

Fix: one function, `ConfirmLockReleases()`, precedes every error, rollback and end of an online build. It waits for the manager and the groups for 5 s, and then closes the connection instead of
answering, because a lost connection promises nothing about its locks. The error is `57P01`. If a link breaks during a `ROLLBACK TO` without a change of
the primary, that primary may still have the locks, so [the transaction is aborted](../routines/short_partition_closes_connection_after_handler.md). `08007` does not wait, since its transaction may not have ended.

A first version sent the statement's own SQLSTATE as `FATAL`. The SQL simulation rejected that in 8 seeds with long outages: it expects `57P01` when the server ends a session, as do connection pools.

Accepting the manager's record of the abort in place of a group's answer would need a status query for each row that `SKIP LOCKED` skips. It was not built.

Cost: a transaction with locks gets its error, that of a timeout included, only after a failover instead of after 0.5 s. If the manager, or a group on which it has locked rows, stays
unreachable for 5 s, its client must connect again. Transactions without locks are not affected.

That cost cannot be removed while the outage lasts. Another coordinator may still reach the holder's locks, so an answer would be wrong, and a longer wait would delay the errors of
`statement_timeout` and `lock_timeout`, and of a cancel request, by as much.

Test: `tests/regressions/global_locks/locks_outlast_failed_transaction.py`.
