# With row_security = off, a query through a view and a REFRESH silently return only the rows that a policy allows, instead of failing

Found at 3f5e11b6 by the model-run tests of the area `privileges` (wrong, rare use). The test's docstring has the promise, the symptom and the cause.

Fix: none yet.

Test: `tests/regressions/security/row_security_off_filters_views.py`.
