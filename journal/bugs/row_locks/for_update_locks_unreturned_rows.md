# FOR UPDATE without SKIP LOCKED locks all rows, although a portal's row limit, or a LIMIT outside its WITH query, returns only one

Found by the model-run tests of the area `remainders`. Line numbers are those of the tested commit.

- Severity: promise
- Trigger: plain use
- Promise: G24, Q1 (docs/clients.md states the behavior of portals)
- Expected: as in PostgreSQL, only job 1 is locked, so another session locks the other 9.
- Got: the other session finds no unlocked job.
- Cause: only SKIP LOCKED locks rows as its consumer requests them. Any other locking clause runs to its end on the data nodes.
- Repeats: 3 of 3 runs; control 0 of 2.

Fix: a locking clause below an outer LIMIT or in EXISTS first reads its rows, and locks them as they are requested. An outermost clause
gets a second plan of that form, which runs under a row limit. Both cost a round trip per batch, and the second plan doubles the planning time of a
locking SELECT of several rows. `DECLARE CURSOR ... FOR UPDATE` still locks all rows at once, as the releases document, and so does a
portal whose locking clause is in a subquery. An OFFSET no longer requests a whole batch. A hash join above a locking subquery locks all
of that subquery's rows; so does PostgreSQL 15 if it hashes that side.

Test: `tests/regressions/row_locks/for_update_locks_unreturned_rows.py`.
