# CREATE PUBLICATION, ALTER TABLE and every other table lock wait forever while the table's writers queue for a busy advisory lock or for another table

Found at 3f5e11b6 by the model-run tests of the area `feed` (hang, plain use). The test's docstring has the promise, the symptom and the cause.

Fix: from cluster version 5, reports of implicit locks no longer keep a table lock in the queue (`AcquireLock::passes_implicit_locks`). It is announced, and the
coordinators await those writers like any other. Its deadlocks are resolved before that, as for every queued request.

It stays queued while it waits, directly or not, for a client with a conflicting queued request, because its announcement would turn that into a deadlock.
Writers of one of its tables that then lock another one could thus still bypass it without end, as with `FOR ALL TABLES`. After 16 such bypasses, each further
one fails as a deadlock, as it does once the request is announced. Bypasses do not count while an older holder blocks the request anyway.

Cost: those writers get `40P01` until the request is granted, unless they are retried. PostgreSQL would block them at their first write instead.
A cluster keeps the bug until its version is raised to 5.

Dumps of the manager's lock table, taken before the fix, show this cause in the feed simulation's seeds 1201407 (`DeliversEachCommitWholeAndInOrder`) and
1200133 (`HasNoGapWithoutTheLossOfDisks`): `CREATE PUBLICATION` is first in its queue for the whole run, and only reports block it.

Test: `tests/regressions/global_locks/table_lock_starves_behind_waiting_writers.py`.

Seeds 7100074 (at 78f3819f) and 9100050 (`HasNoGapWithoutTheLossOfDisks`, at 3f5e11b6) have another cause, which this fix does not remove. No report delays them: 12 to 15 DDL statements
queue for `accounts` in order, and each takes about 5 s, because the writers of its hot rows need over 2 s to drain, so that most requests are announced twice.
A consumer passes that queue twice, which exceeds the test's 90 s.

That queue is the documented behavior under overload, and no hang. Seed 9100050 still forms one, of 12 statements and up to 35 s, after the fix that splits a transaction's changes at the end of a route. Its log shows about 12 concurrent writers of `accounts`,
which take 2.0 s at the median and 3.7 s at the 90th percentile. A table lock awaits one generation of them while it is announced, and a second one while it drains; above 2 s it repeats both. Statements on `accounts` thus
finished 1 to 7 s apart, in their order of arrival, and 0.3 s apart once those writers had gone. Skipping the announcement after a previous holder would shorten the queue, but stop the table's writers for all of it.
