# A foreign key's action runs the child table's defaults and BEFORE triggers as the caller, so a cascade deletes a row that its trigger protects

Found at 3f5e11b6 by the model-run tests of the area `privileges` (wrong, rare use). The test's docstring has the promise, the symptom and the cause.

Fix: an action's step has its table's owner, and runs with its `BEFORE` triggers through `RoutineHost::RunAsOwner()`. Cost: a statement whose action draws from a sequence no longer overlaps its successor.

Test: `tests/regressions/security/referential_action_runs_as_caller.py`.
