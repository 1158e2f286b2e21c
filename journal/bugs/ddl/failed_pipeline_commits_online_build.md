# A pipeline that ends with an error has committed its CREATE INDEX or ADD CONSTRAINT, if the failing message is a Parse

Found by the model-run tests of the area `connectors`. Line numbers are those of the tested commit.

- Severity: promise
- Trigger: plain use
- Promise: G12, D1
- Expected: the error rolls back the pipeline's implicit transaction, as in PostgreSQL 15.
- Got: the index or the constraint exists after the error. So it does if a cancel gives 57014 to a pipelined COMMIT that follows the DDL.
- Cause: Lookahead::IsCommitNext() (src/coordinator/session/protocol/lookahead.cc:12) skips Parse, Bind and Describe, which can fail. The
DDL thus counts as its transaction's only statement (statement/utility_statements.cc:308), and its online build commits by itself.
- Repeats: 3 of 3 runs; control, with Bind and Execute after the Parse, 0 of 1.

Fix: DDL is its transaction's last statement only if nothing but Close precedes the Sync (Lookahead::IsCommitUnconditional()). CREATE INDEX
CONCURRENTLY keeps the old rule, because PostgreSQL commits it at once too. Cost: DDL that a Parse, Bind, Describe or COMMIT follows in the
same pipeline blocks writers during its build, as in a transaction block.

Test: `tests/regressions/ddl/failed_pipeline_commits_online_build.py`.
