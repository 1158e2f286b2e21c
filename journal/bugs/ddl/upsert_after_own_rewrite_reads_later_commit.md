# After a transaction has rewritten a table, its upsert reads and overwrites a row that was committed after its snapshot

Found by the model-run tests of the area `ddl`. Line numbers are those of the tested commit.

- Severity: loss
- Trigger: plain use
- Promise: P3, P2
- Expected: 40001, as for an UPDATE; the concurrent deposit of 50 stays.
- Got: both transactions commit, and the balance is 110: the deposit is lost.
- Cause: the rewrite copies the latest rows as the transaction's own writes (src/sql/ddl/ddl_steps.cc:87), so they show no conflict.
src/coordinator/transaction/commit_request.cc:27 makes up for that only for kRead, and src/sql/planner/modification_nodes.cc:322
records ON CONFLICT as kWrite alone.
- Repeats: 3 of 3 runs; control 0 of 2.

Fix: ON CONFLICT records `kConflictSearch`, which makes a changed table consumed, as a read does.

Test: `tests/regressions/ddl/upsert_after_own_rewrite_reads_later_commit.py`.
