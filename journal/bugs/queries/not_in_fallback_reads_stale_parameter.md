# A query with two NOT IN subqueries reports corrupted data (XX001) once the second list exceeds 256 KiB

Found by the model-run tests of the area `sql`. Line numbers are those of the tested commit.

- Severity: wrong
- Trigger: plain use
- Promise: Q1, Q4, Q13
- Expected: 9.
- Got: XX001 "malformed record of 32 bytes".
- Cause: SwitchToFallback (src/sql/executor/execution.cc:131) keeps the parameter values of the abandoned plan. The first list is
  then in the error parameter of a subquery, and src/sql/functions/general_functions.cc:147 reads that array as a string.
- Repeats: 2 of 2 runs; control 0 of 1.

Fix: The switch to the fallback plan clears all parameters but the statement's own.

Test: `tests/regressions/queries/not_in_fallback_reads_stale_parameter.py`.
