# A DO block that adds a constraint unless it exists succeeds beside a build that then fails, and the table has no such constraint

Found by the model-run tests of the area `ddl`. Line numbers are those of the tested commit.

- Severity: loss
- Trigger: operator action
- Promise: D1, D8, P1
- Expected: the DO block waits and adds the constraint, or gets an error.
- Got: it succeeds at once, and a row that violates the constraint is accepted afterwards.
- Cause: src/sql/ddl/constraints.cc:304-308 gives 42710 for a kBuilding constraint, which src/sql/ddl/ddl_editor.cc:36 turns into
success without a table lock. CREATE INDEX IF NOT EXISTS has a check for this (constraints.cc:226).
- Repeats: 3 of 3 runs; control 0 of 2.

Fix: a statement without a change locks its table against other DDL, so it waits for the build. It gets 40001 if the table still has an
unfinished build then. `DdlThatFindsAnUnfinishedConstraintWaits` in tests/simulation/schema_change forces it.

Test: `tests/regressions/ddl/idempotent_add_constraint_is_lost.py`.
