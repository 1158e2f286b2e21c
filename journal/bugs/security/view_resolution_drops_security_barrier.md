# A view loses its security_barrier when the object of its regclass literal is created, so a tenant reads the rows that it hides

Found at 3f5e11b6 by the model-run tests of the area `privileges` (security, rare use). The test's docstring has the promise, the symptom and the cause.

Fix: none yet.

Test: `tests/regressions/security/view_resolution_drops_security_barrier.py`.
