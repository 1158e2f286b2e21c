# The result of one FETCH or EXECUTE statement depends on the driver's fetch size: it lacks the rows that are updated while it is read

Found by the model-run tests of the area `cursors`. Line numbers are those of the tested commit.

- Severity: wrong
- Trigger: plain use
- Promise: Q1, C1
- Expected: as in PostgreSQL 15 and at 7fa759d, FETCH ALL of a locking cursor, and EXECUTE of a locking query, run to their end at the first
Execute message. A row limit only splits the result, which has the IDs 1, 2 and 3.
- Got: the IDs 1 and 3, if the transaction updates row 2 between two Execute messages.
- Cause: the portal of these utility statements reads its rows on demand (src/coordinator/session/statement/utility_statements.cc), where
PostgreSQL stores them. Since 11994f01 and 7dabc7d8, such a read omits the rows that the transaction has updated.
- Repeats: 3 of 3 runs; control, which reads all rows with one Execute message, 0 of 1.

Fix: under a row limit, the first Execute of such a statement stores its whole result, which spills beyond work_mem.

Test: `tests/regressions/cursors/suspended_fetch_omits_later_updated_rows.py`.
