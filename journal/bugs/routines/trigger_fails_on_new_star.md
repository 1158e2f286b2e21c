# Each write fails with 42P01 if its trigger has to_jsonb(NEW.*), row_to_json(OLD.*) or NEW.* IS DISTINCT FROM OLD.*, as audit triggers do

Found at 3f5e11b6 by the model-run tests of the area `routines` (promise, plain use). The test's docstring has the promise, the symptom and the cause.

Fix: within an expression, `name.*` is the row variable unless a range has that name. With `#variable_conflict use_variable` the variable now also precedes such a range in a select list, where the table's columns were returned. No cost.

Test: `tests/regressions/routines/trigger_fails_on_new_star.py`.
