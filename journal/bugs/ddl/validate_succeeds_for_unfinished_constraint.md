# VALIDATE CONSTRAINT succeeds for a check that a row violates, while the online build of that check is still scanning

Found by the model-run tests of the area `ddl`. Line numbers are those of the tested commit.

- Severity: wrong
- Trigger: plain use
- Promise: D13, D1
- Expected: it waits for the build and then fails with 42704, or fails at once.
- Got: it succeeds, and ADD CONSTRAINT then fails with 23514.
- Cause: src/sql/ddl/table_alteration.cc:308-312 takes every state but kNotValid as valid, including kBuilding, and locks no table.
- Repeats: 3 of 3 runs; control 0 of 2.

Fix: a statement without a change locks its table against other DDL, so it waits for the build. It gets 40001 if the constraint is still
unfinished then. `DdlThatFindsAnUnfinishedConstraintWaits` in tests/simulation/schema_change forces it.

Test: `tests/regressions/ddl/validate_succeeds_for_unfinished_constraint.py`.
