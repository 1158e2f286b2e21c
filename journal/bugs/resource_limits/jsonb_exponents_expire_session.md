# A jsonb literal of 20 kB with huge exponents blocks an event loop for seconds and aborts other clients' transactions

Found by the model-run tests of the area `stress`. Line numbers are those of the tested commit.

- Severity: hang
- Trigger: plain use
- Promise: L14, C10, P5
- Expected: The statement ends at statement_timeout, and other sessions continue.
- Got: With statement_timeout = 1 s, SELECT 1 in another session takes 13 s, and an unrelated COMMIT gets 40001 (session expired).
- Cause: src/sql/types/json_parser.cc:53-55 expands each number to its digits (7 ms each), and the binder converts literals outside any
  computation, so AddWork() cannot preempt it. docs/query-execution.md admits this; CHANGELOG.md promises the opposite.
- Repeats: 2 of 2 runs; control 0 of 1.

Fix: extracted literals are parsed with a bounded cost. Beyond it, the original text is planned on a planner thread.
See [resource_limits/planning_is_not_preempted](../resource_limits/planning_is_not_preempted.md).

Test: `tests/regressions/resource_limits/jsonb_exponents_expire_session.py`.
