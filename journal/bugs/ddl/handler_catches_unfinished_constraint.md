# A function's exception handler catches the violation of a constraint whose online build then fails, so an acknowledged payment is not stored

Found at 3f5e11b6 by the model-run tests of the area `migrations` (loss, rare use). The test's docstring has the promise, the symptom and the cause.

Fix: before a handler runs, `MayStemFromUnfinishedBuild()` turns the error into 40001 if it names an unfinished member, or names none and comes from a write to a table with an unfinished check or
expression index. Cost: during such a build, a handled error of another cause in that write also gives 40001.

Test: `tests/regressions/ddl/handler_catches_unfinished_constraint.py`.
