# A report that has rolled an advisory lock back fails at its COMMIT after a pause of its coordinator

Found by a model-run tester of the core. It follows from the fix of [handler_returns_before_locks_are_free](../routines/handler_returns_before_locks_are_free.md). The test's docstring has the promise, the symptom and the cause.

Fix: a read-only commit goes to the manager only while that release is unconfirmed. It has no cost.

Test: `tests/regressions/transactions/report_with_rolled_back_lock_fails_after_pause.py`.
