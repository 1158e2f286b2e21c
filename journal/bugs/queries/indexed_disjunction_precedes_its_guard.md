# After CREATE INDEX, the branches of an OR are evaluated before the condition that is written before it and guards them

Found by the model-run tests of the area `reports`. Line numbers are those of the tested commit.

- Severity: wrong
- Trigger: plain use
- Promise: Q1, Q13
- Expected: payment 1, as without the indexes, and as in PostgreSQL 15.
- Got: 22012.
- Cause: src/sql/planner/access_path.cc:259 puts the shared conjuncts after those of each branch.
- Repeats: 3 of 3 runs; control 0 of 1.

Fix: each branch takes the position of the OR among the conjuncts, after the tests that exclude the earlier branches.
`tests/sql/cases/guarded_expressions.sql` has further cases.

Test: `tests/regressions/queries/indexed_disjunction_precedes_its_guard.py`.
