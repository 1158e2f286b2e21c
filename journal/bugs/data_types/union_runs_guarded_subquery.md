# A UNION of records with dissimilar fields runs a subquery in a CASE branch that is not taken

Found by the model-run tests of the area `collations`.

- Severity: needless failure
- Trigger: plain use
- Promise: Q1
- Expected: the rows that PostgreSQL 15 and 45c4b11 return.
- Got: 22012 if the CASE is inside the record, as on 5a984fe. A CASE around the record failed from a4fc854e until its partial revert.
- Cause: UnionFieldCheck (src/sql/binder/bind_common_table.cc) repeats the record's expression in its added columns, and the planner guards a
  subquery by its branch only if it has a single use.
- Repeats: every run.

Fix: UnionFieldCheck is deleted. `AddRecordChecks()` reads the computed column.

Test: `tests/regressions/data_types/union_runs_guarded_subquery.py`.
