# A window is refused if its PARTITION BY and ORDER BY share an untyped parameter

Found by the model-run tests of the area `parameters`.

- Severity: needless failure
- Trigger: plain use. A later select item or WHERE determines the parameter's type, and the window's ORDER BY alone cannot.
- Promise: Q1
- Expected: the rows that PostgreSQL 15, 5a984fe and 45c4b11 return.
- Got: 42883 or 42725.
- Cause: since 85efc4e2, BindWindow() (src/sql/binder/bind_window.cc) binds ORDER BY before PARTITION BY, so the first pass fails at the
  parameter's first use. has_reused_untyped_parameter_ is then still false, and BindQuery() (binder.cc) skips the inference pass.
- Repeats: every run. The control casts the parameter.

Fix: only the inference pass binds a window's ORDER BY first. The first pass has its earlier order again.

Test: `tests/regressions/queries/window_order_refuses_reused_parameter.py`.
