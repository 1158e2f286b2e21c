# An upsert on a secondary unique key deadlocks with the holder of its row

Found by running a job queue's inserts beside its workers: 4 of about 1,280 statements failed. 67159d07 has it too.

- Severity: needless failure
- Trigger: plain use. An upsert waits for a row. Its holder then deletes it, or changes a column of the arbiter's key or predicate.
- Promise: Q1
- Expected: both transactions commit, as in PostgreSQL.
- Got: one fails with 40P01.
- Cause: `FindConflict` keeps a lock on the index entry while the upsert waits for the row. Other statements lock the row first.

Upserts also deadlocked with each other, because each rewrote the unchanged entry of a partial or expression index: 1,502 errors in the same workload.
That remained only if they assigned an indexed column of a type whose equal values can differ, such as `numeric`.

Fix: an upsert keeps no lock on an existing entry of a secondary index. The entry already counted as an unlocked read, because its lock was only `FOR KEY SHARE`.
If the row has lost the key since the snapshot, its lock finds a newer version, and the statement or the transaction runs again, or gets 40001 at REPEATABLE READ.
[The same holds for an entry that is newer than the snapshot](upsert_deadlocks_when_its_row_loses_the_key.md).

Test: `tests/regressions/row_locks/upsert_on_secondary_key_deadlocks_with_row_holder.py`.
