# At READ COMMITTED, COMMIT gives 40001 after DDL on a table that a trigger then writes

Found by a model-run tester of the READ COMMITTED fixes, in a random mix of triggers and DDL. It is a regression of 60c14121, and was never released.
The trigger's query took its own snapshot, and wrote under the new definition. The commit's `base_version` came from the calling statement's older snapshot, so the manager rejected it.

Fix: `TwoPhaseCommit::StartDecision()` raises `base_version` to the newest catalog under which a table was locked or written. A table that has changed since its own access still lowers it. Cost: one pass over the transaction's tables.

Test: `tests/regressions/read_committed/ddl_during_trigger_fails_commit.py`.
