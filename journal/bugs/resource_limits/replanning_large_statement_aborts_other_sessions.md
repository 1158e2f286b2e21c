# After any DDL, executing a large prepared statement blocks its event loop for seconds, which aborts the open transactions of other sessions

Found by the model-run tests of the area `clients`. Line numbers are those of the tested commit.

- Severity: hang
- Trigger: plain use
- Promise: L14, C6
- Expected: The statement is replanned on the background thread, as at its Parse, and the other session's transfer commits.
- Got: The loop's manager session expires, and the other session's COMMIT fails with 40001. The same Parse and execution without DDL are harmless.
- Cause: src/coordinator/session/query/query_execution.cc:121-127. RefreshPlan() plans on the loop whatever IsLargeStatement() says.
    CheckInferredTypes() (line 47) and COPY of a query (src/coordinator/session/copy/copy_statement.cc:285) do so too.
- Repeats: 3 of 3 runs; control 0 of 1.

Fix: replanning, the check of inferred types and COPY use `GetPlan()` too, so starting a query is a coroutine.
See [resource_limits/planning_is_not_preempted](../resource_limits/planning_is_not_preempted.md).

Test: `tests/regressions/resource_limits/replanning_large_statement_aborts_other_sessions.py`.
