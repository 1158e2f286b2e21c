# A RANGE frame with an offset evaluates a volatile ORDER BY key twice, and has the wrong rows

Found by the model-run tests of the area `sql`.

- Severity: wrong
- Trigger: plain use
- Promise: Q1
- Cause: `BindRangeBound()` repeats the key's expression in the bound.

Fix: this form fails with 0A000.

Test: `tests/sql/cases/volatile_calls.sql`.
