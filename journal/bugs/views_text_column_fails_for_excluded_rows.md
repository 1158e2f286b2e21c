# A view's column with a text, jsonb or array result fails for rows that a join excludes

Found by the model-run tests of the area `views`. Line numbers are those of the tested commit.

- Severity: needless failure
- Trigger: plain use
- Promise: Q1
- Expected: the joined row, as in PostgreSQL 15, whose manual does not guarantee this order of evaluation.
- Got: 22P02.
- Cause: CatchEarlyErrors() and PullUpColumns() (src/sql/planner/late_evaluation.cc) skip a column whose result can be large.
- Repeats: every run.

Fix: none yet. Delaying such columns sends their large inputs between nodes (`archives_view_column_of_jsonb_fails_for_excluded_rows.md`).
Extending CatchEarlyErrors() to large results has not been tried. Compute the expression in the joining query instead.

Test: `tests/regressions/views_text_column_fails_for_excluded_rows.py`.
