# At READ COMMITTED, the coordinator crashes if the role of SET ROLE is dropped while a condition's stable function calls a volatile one

Found at 3f5e11b6 by the model-run tests of the area `memory` (crash, rare use). The test's docstring has the promise, the symptom and the cause.

Fix: an error is dropped only after its call has been rolled back to a savepoint. That fails in an aborted transaction, so the statement reports the error.

Test: `tests/regressions/routines/dropped_role_in_stable_call_crashes_coordinator.py`.
