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

Fix: as in [constraints/foreign_key_events_fire_out_of_order](../constraints/foreign_key_events_fire_out_of_order.md). A first fix added a check before the actions,
which covered only two keys between the same two tables.

Test: `tests/regressions/constraints/multi_row_delete_bypasses_restrict.py`.
