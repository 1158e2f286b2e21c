# current_setting() in an UPDATE or a WHERE ignores a set_config() of the same statement, so the previous value is stored

Found by the model-run tests of the area `sql`. Line numbers are those of the tested commit.

- Severity: loss
- Trigger: plain use
- Promise: Q1, Q9
- Expected: changed_by is 'bob'. A call in an unreached operand of COALESCE raises no error.
- Got: changed_by is 'alice'; 42704.
- Cause: ExtractSessionValues (src/sql/planner/normalization.cc:230) moves session functions into subqueries that run before the
  statement, even if the statement calls set_config(). Of the conditional expressions, line 235 excepts only CASE.
- Repeats: 2 of 2 runs; control 0 of 1.

Fix: A statement with dependent calls does not evaluate session functions in advance, so its conditions on them run on the
coordinator. The error of an initial subquery is also deferred to its use for the SQLSTATE classes 23, 3F and 42.
`tests/sql/cases/volatile_calls.sql` has related cases.

Test: `tests/regressions/queries/update_stores_setting_from_before_set_config.py`.
