# If two parts of a statement update one row, its BEFORE trigger also fires for the update that is skipped, so its side effect is stored twice

Found at 3f5e11b6 by the model-run tests of the area `routines` (loss, rare use). The test's docstring has the promise, the symptom and the cause.

Fix: the lock before the triggers drops a row that the same command has written (`LockAction::kLockUnwrittenRow`). Data nodes of version 4 do not know that action, so the fix needs cluster version 5.

Test: `tests/regressions/routines/before_trigger_fires_for_skipped_change.py`.
