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

Fix: actions and the checks of RESTRICT and NO ACTION run once for each modification that queued keys, first in, first out, and within a
modification in the order in which the keys were created. That is the order of PostgreSQL's triggers, except that one key handles all rows
of a modification before the next key does. That matters if a row references two different deleted rows, through a cascading and a
restricting key: PostgreSQL follows the one that it deletes first, and Snapshard the older key. A check that follows an action costs one
more snapshot. `tests/sql/cases/referential_action_order.sql` compares the orders with PostgreSQL. Of 600 statements on 120 random schemas,
one differed from PostgreSQL, in that way.

Test: `tests/regressions/constraints/cascade_bypasses_on_delete_restrict.py`.
