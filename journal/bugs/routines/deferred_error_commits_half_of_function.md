# The dropped error of a stable call in a condition is not rolled back: half of a function's writes commit, and its SET clause stays in effect

Found at 3f5e11b6 by the model-run tests of the area `memory` (loss, plain use). The test's docstring has the promise, the symptom and the cause.

Fix: a call whose error may be dropped runs under a savepoint, and is undone before the error is. Cost: one savepoint for each such call.

Test: `tests/regressions/routines/deferred_error_commits_half_of_function.py`.
