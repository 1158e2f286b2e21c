# A FETCH under a row limit advances its cursor only by the rows that it has sent

Found by a model-run random comparison with PostgreSQL 15.

- Severity: wrong
- Trigger: plain use of the extended protocol: a FETCH of a cursor without locks is suspended, and another one follows
- Promise: Q1, C1
- Expected: as in PostgreSQL 15, FETCH 3 returns the IDs 1 to 3, and the next FETCH returns 4.
- Got: the next FETCH returns 2, and the first one 1, 3 and 4.
- Cause: HandleExecute() in src/coordinator/session/protocol/extended_query.cc stores the result of a FETCH only if its cursor locks rows.

Fix: under a row limit, every FETCH stores its result at its first Execute. The cost is that of PostgreSQL: such a FETCH ALL reads
the whole cursor before it sends a row, and spills beyond work_mem.

Test: `tests/regressions/cursors/split_fetch_advances_cursor_in_part.py`.
