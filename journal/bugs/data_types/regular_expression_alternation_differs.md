# A group with alternatives captures the first alternative that matches instead of the longest

Found by the model-run tests of the area `sql`. Line numbers are those of the tested commit.

- Severity: wrong
- Trigger: plain use
- Promise: Q1, Q9 (docs/sql-types.md lists the difference under Regular expressions)
- Expected: '^(EUR|EURO)(.*)$' divides 'EURO12' into EURO and 12.
- Got: EUR and O12.
- Cause: src/sql/functions/regular_expression.cc:317 sets RE2's longest_match, which applies to the whole match and not to groups.
- Repeats: 2 of 2 runs; control 0 of 1.

Fix: RE2 still finds the whole match. If a greedy pattern has groups and an alternative or a repeated group, `CaptureResolver`
divides the match by PostgreSQL's rules, in time linear in its length. That is a second pass over each match of such a pattern.
Function version 2 rebuilds the indexes that use one. `tests/sql/test_random_formats.py` compares random patterns with PostgreSQL.

Test: `tests/regressions/data_types/regular_expression_alternation_differs.py`.
