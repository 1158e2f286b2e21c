# At READ COMMITTED, a deferred trigger that is created during a statement does not fire

Found by a model-run tester of the READ COMMITTED fixes, in a comparison with PostgreSQL. It is a regression of 60c14121, and was never released.
A trigger's query added the event under a new catalog. The calling statement then restored its older one, in which `FirePendingTriggers()` found no such trigger, so it dropped the event.

Fix: `COMMIT` takes a new snapshot before it fires events, if the catalog has changed. Only the transaction's own DDL cancels an event; any other missing trigger gives `40001`.
That [remained possible](new_deferred_trigger_fails_commit.md) if the DDL committed during the `COMMIT`. Cost: one round trip to the manager after DDL.

Test: `tests/regressions/read_committed/new_deferred_trigger_is_skipped.py`.
