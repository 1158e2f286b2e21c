# At READ COMMITTED, COMMIT gives 40001 if a deferred trigger is created while it runs other deferred triggers, whose writes then reach that trigger's table

Left by the fix of [a skipped trigger](new_deferred_trigger_is_skipped.md), and reported by the model-run tester who made that fix. The test's docstring has the promise, the symptom and what is known of the cause.

Fix: the catalog is updated before each event instead of once per `COMMIT`, and also for `SET CONSTRAINTS`. Cost: one round trip to the manager after DDL.

Test: `tests/regressions/read_committed/new_deferred_trigger_fails_commit.py`.
