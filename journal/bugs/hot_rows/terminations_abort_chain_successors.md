# Each pg_terminate_backend() of a client that sends transfers with fee accounts makes several transfers of other clients run again

Found by a model-run tester of the fixes for hot rows.
600 terminations among 15,000 commits caused 3,322 and 3,474 retries, and 4,742 on 78f3819f. No other client got an error. 3f5e11b6 was not run.

Cause: `SessionState::Terminate()` does not wait for the commit of a chain member, as a disconnect does.

Fix: none yet.

Test: `tests/regressions/hot_rows/terminations_abort_chain_successors.py`.
