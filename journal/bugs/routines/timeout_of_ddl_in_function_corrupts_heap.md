# A timeout or a cancellation of a procedure or DO block that runs REFRESH or CREATE TABLE AS corrupts the coordinator's heap

Found at 3f5e11b6 by the model-run tests of the area `memory` (crash, plain use). The test's docstring has the promise, the symptom and the cause.

Fix: `Interrupter` unwinds the suspended fiber before it destroys the task, and resumes the caller within its computation. That covers all its users, also the timeout of `TRUNCATE`'s emptiness check. No cost. `ComputationTest.InterruptedWaitContinuesWithinItsComputation` tests the rule.

Test: `tests/regressions/routines/timeout_of_ddl_in_function_corrupts_heap.py`.
