# At READ COMMITTED, a whole transaction's write by primary key misses the row of a FOR KEY SHARE holder that committed between its snapshot and its lock

Found by a model-run tester of the fixes for READ COMMITTED, in a comparison with PostgreSQL 15. 3f5e11b6 has it too. A model-run review had suspected it. The test's docstring has the promise, the symptom and the cause.

Fix: none yet. Three designs were considered, and none was built:

- Treat a missing row as outdated if an earlier command has taken a lock that the attempt did not inherit. Each such statement would end an attempt, so a batch of n deletions of missing rows would need n attempts.
- Check the same condition only at the commit and in `EndWhole()`. One retry suffices, but the final request prepares before its response shows the missing row, and every such transaction runs twice.
- Make the release of a committed `FOR KEY SHARE` lock leave a version that only READ COMMITTED requests observe. That is exact, but changes the data node and its messages.

Test: `tests/regressions/read_committed/whole_transaction_misses_unawaited_commit.py`.
