# A match with an invalid constant pattern precedes an earlier conjunct that rejects every row

Found by the model-run tests of the area `filters`. Line numbers are those of the tested commit.

- Severity: needless failure, minor (a regression of "Test the conjuncts that cannot fail first")
- Trigger: plain use
- Promise: Q1
- Expected: no rows, as in PostgreSQL 15 and in 7fa759d.
- Got: 2201B or 22025.
- Cause: AcceptsAnyFirstArgument() (src/sql/planner/late_evaluation.cc) assumes that a pattern without columns is valid.
- Repeats: 3 of 3 runs; control (a guard without a function) 0 of 1; 7fa759d 0 of 1.

Fix: `HasInvalidPattern()` makes such a match fallible. It costs the compilation of short regular expressions during planning.
For the other patterns, see `queries/unchecked_pattern_precedes_its_guard.md`. `FoldConstants()` cannot serve, since it skips all regular expressions.

Test: `tests/regressions/queries/invalid_pattern_precedes_its_guard.py`.
