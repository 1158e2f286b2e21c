# A subquery whose scan finds no row skips its conditions that use no column, so their WITH query runs after the statement

Found by the model-run tests of the area `filters`. Line numbers are those of the tested commit.

- Severity: a lost row with ON CONFLICT DO NOTHING, otherwise a needless failure (a regression since 7fa759d)
- Trigger: plain use
- Promise: Q1, Q6; docs/query-execution.md: "conditions that use no input column" precede FROM
- Expected: the DELETE precedes the INSERT, as in PostgreSQL 15 and in 7fa759d.
- Got: 23505. With DO NOTHING, the statement succeeds and the new row is missing.
- Cause: ExtractStartupCondition() (src/sql/planner/modification_order.cc) combines both conjuncts into one subquery. EXPLAIN shows that
  subquery as a Lookup Left Join above the scan, so it runs only if the scan returns a row. 7fa759d has the same symptom with a single
  conjunct, if the enclosing subquery is a later argument of COALESCE or reads a WITH query that has FOR UPDATE.
- Repeats: 3 of 3 runs; control (a single conjunct) 0 of 1; 7fa759d 0 of 1.

Fix: `BuildWithStartupFilter()` tests the conjuncts that use no input column before the filter reads its input, if one has a lazy subquery and the
statement has a modification that runs on demand. It costs such a scan one extra operator on the coordinator.

Test: `tests/regressions/queries/empty_scan_skips_initial_condition.py`.
