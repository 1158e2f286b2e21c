# A subquery of RETURNING whose scan finds no row does not start the DELETE that its condition reads, and the deletion is lost

Found by the model-run tests of the area `filters`. Line numbers are those of the tested commit.

- Severity: wrong answer; rows remain that PostgreSQL deletes (a regression since 7fa759d)
- Trigger: plain use
- Promise: Q1, Q6; docs/query-execution.md: "conditions that use no input column" precede FROM
- Expected: the DELETE runs after the first updated row, and removes row 3, as in PostgreSQL 15. 7fa759d has the same result.
- Got: the UPDATE changes row 3 too, and the DELETE follows the statement and omits that row.
- Cause: probably that of queries/empty_scan_skips_initial_condition.py, but with a single conjunct: a lazy subquery
  (src/sql/planner/volatility.cc) in a condition that uses no column runs only for a row of the scan.
- Repeats: 3 of 3 runs; control (the scan finds a row) 0 of 1; 7fa759d 0 of 1.

Fix: that of `queries/empty_scan_skips_initial_condition.md`, which has the same cause.

Test: `tests/regressions/queries/returning_skips_initial_condition.py`.
