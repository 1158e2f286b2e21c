# A CASE that reads a column runs the subquery of an untaken branch in an index key or a FULL JOIN condition

Suspected by a model that read the code, and reproduced by the model that fixed it.

- Severity: wrong
- Trigger: plain use
- Promise: Q1
- Expected: the sequence does not advance.
- Got: it advances.
- Cause: a look-up key and a join's condition have no guard, so their subqueries ran before the statement.

Fix: `BuildWithConditionalKeys()` computes such a key before the look-up, which costs one request per outer row. In a FULL JOIN, an equality
of the two sides was already right, and any other such condition fails with 0A000. `tests/sql/cases/unused_subqueries.sql` has further cases.

Test: `tests/regressions/queries/conditional_key_runs_subquery.py`.
