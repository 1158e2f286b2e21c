# The total row of a ROLLUP over an untyped parameter has the parameter's value instead of NULL

Found by the model-run tests of the area `parameters`.

- Severity: wrong, minor
- Trigger: plain use. The same parameter without a type is a select item and a grouping key.
- Promise: Q1
- Expected: NULL in the total row, as in PostgreSQL 15.
- Got: the parameter's value, so the total looks like a duplicate of the subtotal.
- Cause: ApplyGrouping() (src/sql/binder/bind_grouping.cc) recognizes a constant key by its address. BindKey() makes the key text while the
  select item stays untyped, so BindGroupBy() finds no equal output whose address the key could take.
- Repeats: every run, also on 5a984fe, but not on 45c4b11. The control casts the parameter to text.

Fix: BindGroupBy() gives the select items the types of their parameters before it matches them with the grouping keys.

Test: `tests/regressions/queries/rollup_total_keeps_parameter.py`.
