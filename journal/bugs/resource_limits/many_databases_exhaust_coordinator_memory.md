# An idle coordinator's memory is quadratic in the number of databases

Found at 3f5e11b6 by the model-run tests of the area `stress`. The test's docstring has the promise, the symptom and the cause.

Fix: a `Catalog` has no entry for the objects of other databases, the periodic tasks retain only the catalogs in which they have work, and a `CatalogCache` ends its thread after decoding. Cost: after DDL in a database without a session on the first loop, each of the two tasks decodes its whole catalog. Each database with a session still has its own copy of all roles and database definitions.

Test: `tests/regressions/resource_limits/many_databases_exhaust_coordinator_memory.py`.
