# Twelve sessions that repeat COMMENT on their own tables make DDL on another table fail with 40001

Found by the model-run tests of the area `views`. Line numbers are those of the tested commit.

- Severity: needless failure
- Trigger: continuous concurrent DDL
- Promise: Q1 (D4 allows 40001 for the later of two concurrent DDL transactions)
- Expected: each statement commits, as in PostgreSQL 15.
- Got: 40001, after the automatic retries.
- Cause: any two concurrent DDL transactions conflict, and a retry has no priority over a shorter transaction.
- Repeats: every run.

Fix: none yet, and none was implemented. A repeated DDL transaction needs a reservation of the catalog that makes later DDL wait, and that
takes part in deadlock detection. Run the statement again when the other DDL has paused.

Test: `tests/regressions/ddl/comment_loops_starve_ddl.py`.
