# CREATE INDEX CONCURRENTLY waits for an idle writer while it locks its other entries, so unrelated updates hang, and ordered ones deadlock

Found at 3f5e11b6 by the model-run tests of the area `migrations` (hang, plain use). The test's docstring has the promise, the symptom and the cause.

Fix: a pass waits for no lock (`ShardAccess::TryInsert()`). It leaves a locked entry to the next pass, which locks only the missing entries. After three unfinished passes, the build
waits for the table's running writers before each further one, by the table lock of its last step. That wait holds no entry, and obeys `lock_timeout`.

A short timeout for each wait would save the second pass, but a writer that already waits for the pass would still be the victim of their deadlock.

Cost: beside writers of the indexed column, a build that is not unique now usually reads the table twice, as a unique one did.

Test: `tests/regressions/ddl/online_index_waits_with_entry_locks.py`.
