# A rollback undoes the DISCARD ALL that began its pipeline, so a pooled session has its previous user's role and search_path again

Found by the model-run tests of the area `connectors`. Line numbers are those of the tested commit.

- Severity: wrong
- Trigger: plain use
- Promise: C1, C11, Q1
- Expected: DISCARD ALL commits at once, as in PostgreSQL 15, so `role` and `search_path` stay reset whatever follows in the pipeline.
- Got: if the next statement is BEGIN and that block rolls back, or if the next statement fails, the earlier `role` and `search_path` return.
- Cause: Run(Discard) (src/coordinator/session/statement/utility_statements.cc:131) resets the variables within the implicit transaction,
which lasts until Sync or becomes the block.
- Repeats: 3 of 3 runs; control, with Sync after DISCARD ALL, 0 of 1.

Fix: DISCARD ALL commits at once if it is its transaction's only statement so far. Among other statements, where PostgreSQL refuses it and
the releases accept it, it commits only the reset variables. It costs nothing.

Test: `tests/regressions/sessions/rollback_undoes_pipelined_discard_all.py`.
