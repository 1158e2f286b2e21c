# A view's column with a text, jsonb or array result fails for rows that a join excludes

Found by the model-run tests of the area `views`. Line numbers are those of the tested commit.

- Severity: needless failure
- Trigger: plain use
- Promise: Q1
- Expected: the joined row, as in PostgreSQL 15, whose manual does not guarantee this order of evaluation.
- Got: 22P02.
- Cause: CatchEarlyErrors() and PullUpColumns() (src/sql/planner/late_evaluation.cc) skip a column whose result can be large.
- Repeats: every run.

Fix: none yet. Delaying such columns sends their large inputs between nodes (`views/view_column_of_jsonb_fails_for_excluded_rows.md`).
Compute the expression in the joining query instead.

An attempt extended CatchEarlyErrors() to large results, wrapped arrays to distinguish them from caught errors, and kept non-strict columns below outer joins
and grouping sets, as PostgreSQL does. Of 13,718 random queries, 512 came to agree with PostgreSQL 15, but 15 stopped agreeing: one failed with 22012,
eight returned rows where PostgreSQL fails, and six reported another error. It also changes the plan of every join with a computed text column, so it was dropped.

Test: `tests/regressions/views/text_column_fails_for_excluded_rows.py`.
