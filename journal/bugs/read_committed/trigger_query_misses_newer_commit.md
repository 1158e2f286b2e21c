# At READ COMMITTED, a query of a trigger misses a commit that follows the start of its statement

Found by a model's reading of 3f5e11b6. A holder of `FOR KEY SHARE` that commits before the trigger locks the row leaves no trace, so the trigger read an outdated sum.
The cause was the snapshot that functions shared with a statement that locks.

Fix: each query of a volatile function takes its own snapshot, while the run of the calling statement is suspended (`TransactionBlock::RunSuspension`). Cost: such a query waits for the manager, unless it locks all that it reads.

Test: `tests/regressions/read_committed/trigger_query_misses_newer_commit.py`.
