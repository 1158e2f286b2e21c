# After a failed SERIALIZABLE commit, a batch of function calls conflicts again on each of its busy rows

Found by a model-run tester, who compared the builds before and after [the fix that introduced it](function_starves_whole_table_update.md).

The script's batch takes 39 attempts, and took 17 before that fix. Without a forced interleaving, a batch updated 30 busy rows at 8 ms each, and read a row that changed every 0.3 s on average.
Before the fix, six runs committed in 4.9 to 6.1 s. With it, two of six got 40001 after 20 s, and two more took 13 s or longer.

A client's retry loses those rows too, also at the default level. A batch of 36 busy rows at 40 ms each got 40001 after 20 s in both builds.
Before the fix, its repetition on the same connection committed after 7 attempts. With it, three repetitions each got 40001 after about 30 attempts. The script does not cover that case.

Cause: once `TransactionBlock::FixSnapshot()` leaves the attempt whole, a newer version names no contended row. So `RowReservations` lists only the first two rows, and the others are only inherited.
`DistributedTransaction::Retry()` releases inherited rows after a failure other than an outdated read, and the next attempts find them again, one at a time.
`GetConflictHistory()` omits them as well.

Fix: once a transaction has conflicted on several rows, each row that outdates a read counts as contended too (`Attempt::changed_rows`). After a rejected commit, `PlanRetry()` queues for all of them.

Test: `tests/regressions/retries/failed_commit_forgets_inherited_rows.py`.
