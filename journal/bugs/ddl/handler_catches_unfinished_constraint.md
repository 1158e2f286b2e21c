# A function's exception handler catches the violation of a constraint whose online build then fails, so an acknowledged payment is not stored

Found at 3f5e11b6 by the model-run tests of the area `migrations` (loss, rare use). The test's docstring has the promise, the symptom and the cause.

Fix: none yet.

Test: `tests/regressions/ddl/handler_catches_unfinished_constraint.py`.
