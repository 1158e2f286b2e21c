# A statement that deletes a parent in WITH and inserts a child of it reports INSERT 0 1, but the cascade has deleted the new row

Found by the model-run tests of the area `applications`. Line numbers are those of the tested commit.

- Severity: wrong
- Trigger: plain use
- Promise: D11, Q1, Q6
- Expected: 23503, and the account stays, as on PostgreSQL 15.
- Got: INSERT 0 1, and the statement commits without the closing entry.
- Cause: src/sql/planner/foreign_keys.cc (BuildSteps) runs all referential actions before the checks of new references, which
    then skip the deleted row. PostgreSQL fires triggers in the order of the row changes, so the insert's check is first.
- Repeats: 3 of 3 runs; control 0 of 1.

Fix: in a statement with a modifying WITH query, an inserted reference is an event of the ordered queue too. If an action can
reach its table, that costs one more search of it. `tests/sql/cases/referential_row_order.sql` has the other actions and orders.

Test: `tests/regressions/constraints/cascade_deletes_row_inserted_by_its_statement.py`.
