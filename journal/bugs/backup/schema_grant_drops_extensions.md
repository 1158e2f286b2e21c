# Any GRANT or REVOKE on a schema removes its extensions, so their functions and views fail, and a dump lacks CREATE EXTENSION

Found at 3f5e11b6 by the model-run tests of the area `privileges` (promise, plain use). The test's docstring has the promise, the symptom and the cause.

Fix: GRANT and REVOKE keep the schema's extensions. No cost. An extension that 3f5e11b6 has removed in this way needs CREATE EXTENSION again.

Test: `tests/regressions/backup/schema_grant_drops_extensions.py`.
