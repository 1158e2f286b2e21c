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

Fix: none yet.

Test: `tests/regressions/clients_portal_row_limit_locks_unreturned_rows.py`.
