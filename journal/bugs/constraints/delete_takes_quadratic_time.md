# A cascading DELETE takes quadratic time if the last table has a CASCADE key and a NO ACTION key, even if that table is empty

Found by the model-run tests of the area `cascades`. Line numbers are those of the tested commit.

- Severity: promise (a regression of b244c68)
- Trigger: plain use
- Promise: D11
- Expected: DELETE of 8,000 customers in about 0.1 s, as with 0dd6aaf.
- Got: 57014 after 10 s. 4,000 customers take 11 s. With an index on each referencing column they take 1.5 s instead of 0.09.
- Cause: FindConflicts() (src/sql/planner/foreign_key_order.cc) propagates the conflict of the two keys of `transfers` to their
    common source, so the cascade to `accounts` conflicts with itself. TakeNextRun() then makes one run, with a scan of
    `accounts` on all groups, for each customer. The same follows from two SET NULL keys with CHECK (a <> b).
- Repeats: 3 of 3 runs; control 0 of 1.

Fix: an action no longer conflicts with itself. The rows that it changes fire their events in the order of their own keys. Two
different cascades that lead to conflicting keys still alternate row by row.

Test: `tests/regressions/constraints/delete_takes_quadratic_time.py`.
