# asyncpg's fetchrow() of SELECT ... FOR UPDATE SKIP LOCKED returns one row but locks all, so a second worker finds an empty queue

Found by the model-run tests of the area `clients`. Line numbers are those of the tested commit.

- Severity: wrong
- Trigger: plain use
- Promise: C1, G24, Q1
- Expected: As in PostgreSQL, Execute with a row limit of 1 locks one row, and the second worker gets job 2.
- Got: The second worker gets no row, although 9 of 10 jobs were returned to nobody. Only DECLARE is documented to lock all rows.
- Cause: src/coordinator/session/protocol/extended_query.cc:189-191. A plan that acquires locks runs to its end whatever the row limit is,
    also a SELECT with a locking clause.
- Repeats: 3 of 3 runs; control 0 of 1.

Fix: The coordinator locks the rows of SKIP LOCKED as its consumer asks for them, and a portal passes its row limit on. A resumed
portal locks under a new command ID, so a later savepoint owns those locks. Cost: SKIP LOCKED over several rows of one group takes
a second round trip. A locking clause without SKIP LOCKED still locks all rows at the first Execute, as DECLARE does, because on-
demand locking would add a round trip to every transfer that locks its two accounts.

Test: `tests/regressions/cursors/portal_row_limit_locks_unreturned_rows.py`.
