# FOR UPDATE without SKIP LOCKED locks all rows, although a portal's row limit, or a LIMIT outside its WITH query, returns only one

Found by the model-run tests of the area `remainders`. Line numbers are those of the tested commit.

- Severity: promise
- Trigger: plain use
- Promise: G24, Q1 (docs/clients.md states the behavior of portals)
- Expected: as in PostgreSQL, only job 1 is locked, so another session locks the other 9.
- Got: the other session finds no unlocked job.
- Cause: only SKIP LOCKED locks rows as its consumer requests them. Any other locking clause runs to its end on the data nodes.
- Repeats: 3 of 3 runs; control 0 of 2.

Fix: none yet.

Test: `tests/regressions/remainders_for_update_locks_unreturned_rows.py`.
