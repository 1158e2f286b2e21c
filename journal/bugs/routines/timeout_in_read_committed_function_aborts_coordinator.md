# At READ COMMITTED under a savepoint, a timeout or a cancellation of a function's write aborts the coordinator

Found at 3f5e11b6 by the model-run tests of the area `memory` (crash, plain use). The test's docstring has the promise, the symptom and the cause.

Fix: `~ReadCommittedStatement()` ends a run that is still open. No cost.

Test: `tests/regressions/routines/timeout_in_read_committed_function_aborts_coordinator.py`.
