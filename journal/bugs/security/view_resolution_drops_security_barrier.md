# A view loses its security_barrier when its regclass literal is resolved

Found by a model-run tester, on 3f5e11b6. After the object of the literal had been created, the error of a tenant's cast showed the value of another tenant's
row.

Cause: `PlanViewResolution()` built a new definition from some fields of the old one.

Fix: it copies the definition, and replaces the columns and the query. A view that has already lost the option looks like one that never had it, so it must be
replaced. Cost: none.

Test: `tests/regressions/security/view_resolution_drops_security_barrier.py`.
