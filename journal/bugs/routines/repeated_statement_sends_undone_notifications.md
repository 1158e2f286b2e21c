# At READ COMMITTED, listeners get the notifications of a statement's undone run, for changes that were never committed

Found at 3f5e11b6 by the model-run tests of the area `isolation` (wrong, plain use). The test's docstring has the promise, the symptom and the cause.

Fix: a savepoint and a repeated run restore one `UndoState`, which includes `NOTIFY`, `LISTEN` and `UNLISTEN`. No cost.

Test: `tests/regressions/routines/repeated_statement_sends_undone_notifications.py`.
