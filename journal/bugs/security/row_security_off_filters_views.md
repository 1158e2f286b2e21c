# With row_security = off, a view silently omits rows

Found by a model-run tester, on 3f5e11b6. A query through a view and a `REFRESH` returned the rows that a policy allows, instead of failing with 42501.

Cause: the context of a view's owner had the default of that setting, and insertions did not test it.

Fix: the context inherits it, and every use of a table passes `CheckRowSecurityIsAllowed()`. Cost: none.

Test: `tests/regressions/security/row_security_off_filters_views.py`.
