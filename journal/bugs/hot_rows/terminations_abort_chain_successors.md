# Each pg_terminate_backend() of a client that sends transfers with fee accounts makes several transfers of other clients run again

Found by a model-run tester of the fixes for hot rows.
600 terminations among 15,000 commits caused 3,322 and 3,474 retries, and 4,742 on 78f3819f. No other client got an error. 3f5e11b6 was not run.

Cause: `SessionState::Terminate()` does not wait for the commit of a chain member, as a disconnect does.

Fix: `pg_terminate_backend()` and `DROP DATABASE ... WITH (FORCE)` go through `PostponedAbort`, with the 1 s of a cancel request. The `FATAL` error is postponed too,
so the client never gets it before a commit that has yet to start. The session starts no further transaction. The script then shows no retry and no dependent abort.

Cost: a terminated session can live up to 1 s longer, and its transaction can commit meanwhile.

Test: `tests/regressions/hot_rows/terminations_abort_chain_successors.py`, and `WholeLockOrderTest.TerminationsAbortNoOtherTransaction`.
