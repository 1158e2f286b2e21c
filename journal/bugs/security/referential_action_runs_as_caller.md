# A foreign key's action runs the child table's defaults and BEFORE triggers as the caller, so a cascade deletes a row that its trigger protects

Found at 3f5e11b6 by the model-run tests of the area `privileges` (wrong, rare use). The test's docstring has the promise, the symptom and the cause.

Fix: none yet.

Test: `tests/regressions/security/referential_action_runs_as_caller.py`.
