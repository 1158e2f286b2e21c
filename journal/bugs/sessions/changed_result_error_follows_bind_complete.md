# After ADD COLUMN, a prepared SELECT * gets its 0A000 at Execute instead of Bind, so postgres.js fails the query instead of preparing it again

Found at 78f3819f by a model-run tester of the area `clients` (needless failure, plain use), in a comparison with PostgreSQL 15. 3f5e11b6 has it too.

Symptom: BindComplete and then the error, so the application's query fails with "cached plan must not change result type" after a migration. It succeeds on PostgreSQL.

Cause: Session::HandleBind() in src/coordinator/session/protocol/extended_query.cc writes BindComplete without refreshing the plan if the portal's Execute is next, or if the plan acquires locks.

Fix: when a query fails with that error at its start, the session removes BindComplete and the portal's RowDescription from its unsent output. A check at the Bind would need the snapshot, which a portal takes only at its Execute.
A client that has flushed in between has received BindComplete, and gets the error at its Execute as before. No cost.

Test: `tests/regressions/sessions/changed_result_error_follows_bind_complete.py`.
