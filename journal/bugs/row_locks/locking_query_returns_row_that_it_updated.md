# SELECT ... FOR UPDATE returns a row that a function in its select list has updated, where PostgreSQL omits it

Found by a model-run tester of READ COMMITTED, in a comparison with PostgreSQL 15. 3f5e11b6 has it too. The test's docstring has the promise, the symptom and what is known of the cause.

Fix: if the select list calls a volatile routine, a second lock follows it, below the `LIMIT`. Each lock above such a call has a command of its own, so the data node omits a row that the routine has written, as it does for a cursor.
Unlike in PostgreSQL, the routine runs only for rows that are already locked, so never for one that `SKIP LOCKED` skips. In a model-run comparison of 252 cases with PostgreSQL 15, only those of `INSERT ... SELECT ... FOR UPDATE` differ:
a locking clause beside a modification [returns the snapshot's rows](../../statement-order.md).

Cost: two round trips for each row of such a query. As in PostgreSQL, an omitted row does not count for the `LIMIT`, so a routine that updates each row runs for all of them.

Test: `tests/regressions/row_locks/locking_query_returns_row_that_it_updated.py`.
