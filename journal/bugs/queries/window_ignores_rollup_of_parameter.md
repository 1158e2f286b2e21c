# A window that partitions or sorts by a parameter does not see the NULL that ROLLUP gives that key in the total row

Found by the model-run tests of the area `grouping`.

- Severity: wrong, minor
- Trigger: plain use. A parameter is a select item, a key of a grouping set and a key of a window.
- Promise: Q1
- Expected: the total row is a partition of its own, as in PostgreSQL 15.
- Got: it shares the partition of the subtotal, so a sum over the window is doubled.
- Cause: ApplyGrouping() (src/sql/binder/bind_grouping.cc) recognizes a constant key by its address, and BindWindow() (bind_window.cc) does not
  replace its keys by the equal outputs.
- Repeats: every run, also on 5a984fe, but not on 45c4b11. The control computes the window in an outer query.

Fix: window definitions are bound after GROUP BY, and their keys are indexes of a [target list](../../target-list.md).

Test: `tests/regressions/queries/window_ignores_rollup_of_parameter.py`.
