# At READ COMMITTED, a write whose trigger updates a busy row runs again without end, if any unrelated DDL commits during each run

Found by a model-run tester, from reading after a slow statement in a random test of locks. 3f5e11b6 passes the test; ccecdd96 added the condition.

It showed without a forced interleaving too. Beside two clients that updated one account and a `REFRESH` of an unrelated materialized view every 0.3 s,
an `INSERT` of 30,000 entries with a balance trigger ran 6 times until it was canceled after 8 s. At the default level it ran twice.

Cause: a routine, a view or a domain sets `has_read_catalog`. If the run has also met a newer row version, `ReadCommittedStatement::FinishRun()` repeats it
after a change of any definition in any database. That repetition releases the locks and has no limit, so the next run meets a newer version again.

Fix: that repetition keeps its row locks, like one after an outdated read, so the next run finds no newer version of those rows. Only a run under a cached
snapshot still releases them, and only the first run has one. The condition for the repetition is unchanged. Cost: unrelated DDL still causes one further run,
and a row that only the replaced definition has locked stays locked.

Test: `tests/regressions/read_committed/unrelated_ddl_repeats_statement_without_end.py`.
