# CREATE INDEX never finishes while workers keep updating one row's indexed column and rolling back

Found by a model-run tester of the area `locks` (hang, plain use). It is a regression of the fix of
[online_index_waits_with_entry_locks](online_index_waits_with_entry_locks.md): 78f3819f and 3f5e11b6 finish in 1.2 s.

- Symptom: beside three workers that retry a failing job, a build on 10,000 rows still ran after 30 s, in 2 of 2 runs. It takes 1.1 s if they commit.
- Cause: every pass skips the locked entry, and no writer commits one. `WaitForNextPass()` releases its table lock before the next pass, so a waiting worker locks the entry first.

Fix: from the fifth pass on, a pass waits for the holder of an entry that its snapshot lacks. It then holds only the few entries that four passes have skipped. This needs cluster version 5.

Test: `tests/regressions/ddl/online_index_starves_behind_rollbacks.py`.
