# Planning a 22-byte query on nested join views blocks an event loop, ignores statement_timeout and aborts other transactions

Found by the model-run tests of the area `stress`. Line numbers are those of the tested commit.

- Severity: hang
- Trigger: plain use
- Promise: L14, L5, C10, P5
- Expected: 57014 after 1 s, or 54001; other sessions continue. docs/query-execution.md gives tens of milliseconds or more for planning.
- Got: SELECT 1 in another session takes 38 s, and an unrelated COMMIT gets 40001 (session expired).
- Cause: src/coordinator/session/query/query_execution.cc:110-114 plans on the event loop unless the text has 256 KiB, whatever the views
  expand to, and the planner has no checkpoint. A stack sample was in src/sql/planner/join_ordering.cc:286.
- Repeats: 2 of 2 runs; control 0 of 1.

Fix: `GetPlan()` tries to plan on the loop with a bounded cost, and otherwise starts again on one of the loop's four planner threads. There
`AddPlanningWork()` ends an abandoned job, and charges what the thread has allocated. It has no effect outside planning, so it adds no preemption. A complex
statement wastes its first attempt, and does not start early until its plan is cached. The first version folded `repeat('x', 3000000)` into the plan,
because the folder took any computation for an execution; `test_query_limits.py` showed that.
The editor of a DDL statement does not own its syntax tree, so it binds on its fiber, with a charge and a checkpoint for each view.
`CREATE TABLE AS` is planned off the loop. `test_the_query_of_a_ddl_statement_is_limited` covers both.
`test_expensive_statements_have_their_results` checks the results of these paths.

Test: `tests/regressions/resource_limits/planning_is_not_preempted.py`.
