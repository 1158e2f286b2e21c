# A DELETE that ON DELETE RESTRICT must refuse succeeds and deletes the protected rows, if a cascade also reaches them

Found by the model-run tests of the area `sql`. Line numbers are those of the tested commit.

- Severity: loss
- Trigger: plain use
- Promise: D11, Q1
- Expected: 23503, and the entry remains: it references the customer with ON DELETE RESTRICT.
- Got: DELETE 1. The cascade through accounts has deleted the entry.
- Cause: src/sql/planner/foreign_keys.cc:208 sorts all cascades, of any depth, before all removal checks, and
  src/sql/executor/execution.cc:141 runs them in that order, so the check finds no reference. PostgreSQL checks the keys that
  reference a deleted row before the next level of a cascade. NO ACTION has the same defect.
- Repeats: 2 of 2 runs; control 0 of 1.

Fix: none yet.

Test: `tests/regressions/sql_cascade_bypasses_on_delete_restrict.py`.
