# Each write fails with 42P01 if its trigger has to_jsonb(NEW.*), row_to_json(OLD.*) or NEW.* IS DISTINCT FROM OLD.*, as audit triggers do

Found at 3f5e11b6 by the model-run tests of the area `routines` (promise, plain use). The test's docstring has the promise, the symptom and the cause.

Fix: none yet.

Test: `tests/regressions/routines/trigger_fails_on_new_star.py`.
