# A ROLLUP returns NULL for a selected parameter that another expression has typed, where PostgreSQL 15 returns its value

Found by the model-run tests of the area `grouping`.

- Severity: wrong, minor
- Trigger: an untyped parameter is a select item and a grouping key, and a later select item, WHERE or HAVING gives it a type.
- Promise: Q1
- Expected: the rows of PostgreSQL 15, where the untyped select item does not match the typed key and keeps its value in the total row.
- Got: NULL in the total row.
- Cause: since 68409791, BindGroupBy() (src/sql/binder/bind_grouping.cc) calls RefreshParameter() on every output, even if the parameter had
  its type before the key was bound.
- Repeats: every run. Not on 5a984fe or 45c4b11. The control uses a second parameter in the other expression.

Fix: keys are indexes of a [target list](../../target-list.md), and are matched before they get a type.

Test: `tests/regressions/queries/rollup_clears_reused_parameter.py`.
