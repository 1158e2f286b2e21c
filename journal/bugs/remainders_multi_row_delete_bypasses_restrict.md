# A DELETE of two rows succeeds although ON DELETE RESTRICT protects each, if the other row's cascade reaches the referencing row

Found by the model-run tests of the area `remainders`. Line numbers are those of the tested commit.

- Severity: wrong (rows are deleted that PostgreSQL keeps)
- Trigger: plain use
- Promise: D11, Q1
- Expected: 23503, and both transfers remain. The references are symmetric, so PostgreSQL fails whichever account it deletes first.
- Got: DELETE 2, and both transfers are deleted. NO ACTION has the same defect.
- Cause: one foreign key handles all rows of a modification before the next key does (src/sql/planner/foreign_keys.cc), so the older,
  cascading key removes both references before the check. PostgreSQL runs all keys for one row before the next row.
- Repeats: 3 of 3 runs; control 0 of 2.

Fix: if an older key's action can remove the references of a RESTRICT or NO ACTION key of the same two tables, a further check precedes
the actions. It fails for each reference that no row with an equal or lower key removes, which is PostgreSQL's result for rows that are stored in
key order. It costs one more search of the referencing table, only in such schemas. Running the steps row by row would cost round trips per row.
Not covered: two keys that reference different tables, which one statement reaches through cascades, and an UPDATE of two different
referenced keys. `tests/sql/cases/referential_row_order.sql` has further cases.


Test: `tests/regressions/remainders_multi_row_delete_bypasses_restrict.py`.
