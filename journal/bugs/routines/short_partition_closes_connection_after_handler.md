# A short interruption of a link closes the connection of a whole transaction whose function catches an exception

Found by a model-run tester of the core, from reading the fix of [handler_returns_before_locks_are_free](handler_returns_before_locks_are_free.md), which added the wait to such statements.
The test's docstring has the promise, the symptom and the cause.

Fix: if every group has answered, but one of them on a new link, `ConfirmLockReleases()` aborts the transaction, which could not commit any more, and awaits that abort.
The statement then gets 40001, or keeps its own error. That also applies to `ROLLBACK TO`. Resending the rollback as an abort was rejected: the transaction may have prepared or committed by then.

Cost: none.

Test: `tests/regressions/routines/short_partition_closes_connection_after_handler.py`.
