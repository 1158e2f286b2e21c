# A cascading DELETE of a parent that keeps getting children fails with 40001 in every retry

Found by the model-run tests of the area `protocol`. Line numbers are those of the tested commit.

- Severity: promise (starvation). PostgreSQL at REPEATABLE READ should give the same errors (not run), but promises nothing of a retry.
- Trigger: plain use, such as closing an account that receives payments
- Promise: G18
- Expected: the retry on the same connection reserves the parent before its snapshot and commits, as it does if each payment also
updates the parent (the control).
- Got: all attempts get 40001, "concurrent update". The automatic retry of a whole transaction also made no progress in a run of 3 s.
- Cause: the removal check after the cascade (ForeignKeyPlanner::BuildRemovalCheck(), src/sql/planner/foreign_keys.cc) raises 40001
without a conflict key, and FOR KEY SHARE leaves no lock marker. So Attempt::contended_row stays empty, and neither
DistributedTransaction::Retry() nor BeginClientRetry() reserves the parent.
- Repeats: 3 of 3 runs; control 0 of 2.

Fix: the coordinator raises that error, and records the referenced key as the row of the conflict. Both kinds of retry reserve it in a mode that
also excludes foreign key checks. Of a replicated table, each failed attempt reserves one more replica.

Test: `tests/regressions/retries/retried_cascade_reserves_no_row.py`.
