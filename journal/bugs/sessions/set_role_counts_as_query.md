# After BEGIN and SET LOCAL ROLE, SET TRANSACTION ISOLATION LEVEL and SET TRANSACTION SNAPSHOT fail with 25001, although no query has run

Found by the model-run tests of the area `clients`. Line numbers are those of the tested commit.

- Severity: promise
- Trigger: plain use
- Promise: Q1, C11, O23
- Expected: Both succeed, as in PostgreSQL.
- Got: 25001, must be called before any query.
- Cause: src/coordinator/session/state/variable_access.cc:87 takes the snapshot to check the role. transaction_block.cc:25 and
    snapshot_sharing.cc:25 test HasSnapshot() instead of IsSnapshotUnused(). LOCK TABLE and SET CONSTRAINTS take the snapshot too.
- Repeats: 2 of 2 runs; control 0 of 1.

Fix: SET TRANSACTION tests whether a query or DDL has run, not whether there is a snapshot.

Test: `tests/regressions/sessions/set_role_counts_as_query.py`.
