# A subquery with a side effect runs in an untaken CASE branch of an index key, a LIMIT or a FULL JOIN condition

Found by the model-run tests of the area `remainders`. Line numbers are those of the tested commit.

- Severity: wrong
- Trigger: plain use
- Promise: Q1 (docs/sql.md lists the index key under Errors)
- Expected: as in PostgreSQL, the branch does not run, so it draws no sequence value and takes no advisory lock.
- Got: nextval() is called, and the session holds the advisory lock.
- Cause: in these three positions, src/sql/planner/plan_builder.cc still makes an uncorrelated subquery an initial step, which runs
  before the statement. The control has the same expression in the select list, where it is evaluated on first use.
- Repeats: 3 of 3 runs; control 0 of 2.

Fix: `PlanInitialConditional()` makes the whole conditional expression the initial step, so its guards apply. A conditional in these
positions that reads a column still runs the subquery first. `tests/sql/cases/initial_steps.sql` has further cases.


Test: `tests/regressions/queries/untaken_case_branch_runs_subquery.py`.
