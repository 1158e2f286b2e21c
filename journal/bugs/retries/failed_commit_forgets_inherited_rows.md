# After a failed SERIALIZABLE commit, a batch of function calls conflicts again on each of its busy rows

Found by a model-run tester, who compared the builds before and after [the fix that introduced it](function_starves_whole_table_update.md).

The script's batch takes 39 attempts, and took 17 before that fix. Without a forced interleaving, a batch updated 30 busy rows at 8 ms each, and read a row that changed every 0.3 s on average.
Before the fix, six runs committed in 4.9 to 6.1 s. With it, two of six got 40001 after 20 s, and two more took 13 s or longer.

Cause: once `TransactionBlock::FixSnapshot()` leaves the attempt whole, a newer version names no contended row. So `RowReservations` lists only the first two rows, and the others are only inherited.
`DistributedTransaction::Retry()` releases inherited rows after a failure other than an outdated read, and the next attempts find them again, one at a time.

Fix: none yet. An attempt with a fixed snapshot could also add the row of its outdated read to `RowReservations`.

Test: `tests/regressions/retries/failed_commit_forgets_inherited_rows.py`.
