# At READ COMMITTED, a whole transaction's write by primary key misses the row of a FOR KEY SHARE holder that committed between its snapshot and its lock

Found by a model-run tester of the fixes for READ COMMITTED, in a comparison with PostgreSQL 15. 3f5e11b6 has it too. A model-run review had suspected it. The test's docstring has the promise, the symptom and the cause.

Fix: `SnapshotValidity` records the first command that locks and the last one that reads without a lock. If the first precedes the last, the attempt needs a new snapshot, as after a newer version.
Its unlocked reads then count only if no commit has used their tables, which the manager checks with the commit. Otherwise the transaction is retried, and that attempt is not whole:
each statement takes its snapshot after the locks of the earlier ones. No message changes, so the fix applies before the cluster version is raised.

| Considered, not built | Why |
|---|---|
| End the attempt at each such missing row, and inherit its locks | A batch of n deletions of missing rows would need n attempts |
| Retry once, still whole, with the inherited locks | The retry can [lock other rows](retry_with_other_rows_ignores_wait.md). Checking it again never ends if each attempt inserts a new key |
| Lock markers for `FOR KEY SHARE` and `FOR UPDATE`, which only READ COMMITTED observes | It retries only after a real conflict, but every foreign key check at any level would log a marker, and it needs cluster version 5 |

Cost: beside other writers of its table, a whole READ COMMITTED transaction with a missing or unmatched row runs a second time, now also on an idle coordinator, so its sequences get gaps.
That attempt takes a round trip for each statement, and two more for each missing row. Its commit does not overlap with others on a hot row. If no other commit uses the table, the transaction stays whole, and has no additional retry.

| Model-run loads on an overloaded machine, once each | d0d242a9 | With the fix |
|---|---|---|
| Details that remain without their post, of 6,000 racing pairs of transactions | 459 | 0 |
| Commits of 6 clients in 5 s: an update and a missing row of its table | 4,408 | 4,735 |
| The same with 50 missing rows | 1,984 | 1,120 |

Test: `tests/regressions/read_committed/whole_transaction_misses_unawaited_commit.py`, and `SnapshotValidityTest.ReadAfterALockNeedsAnUnusedTableAtReadCommitted`.
