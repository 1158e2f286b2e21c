# A short interruption of a link closes the connection of a whole transaction whose function catches an exception

Found by a model-run tester of the core, from reading the fix of [handler_returns_before_locks_are_free](handler_returns_before_locks_are_free.md), which added the wait to such statements.
The test's docstring has the promise, the symptom and the cause.
A pause of the coordinator for 3 s shows it too, and so does `ROLLBACK TO` in place of the handler.

Fix: none yet.

Test: `tests/regressions/routines/short_partition_closes_connection_after_handler.py`.
