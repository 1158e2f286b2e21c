# A timeout or a cancellation of a procedure or DO block that runs REFRESH or CREATE TABLE AS corrupts the coordinator's heap

Found at 3f5e11b6 by the model-run tests of the area `memory` (crash, plain use). The test's docstring has the promise, the symptom and the cause.

Fix: none yet.

Test: `tests/regressions/routines/timeout_of_ddl_in_function_corrupts_heap.py`.
