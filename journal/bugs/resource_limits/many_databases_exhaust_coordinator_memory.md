# An idle coordinator's memory is quadratic in the number of databases: 300 databases with 20 empty tables each take 1.8 GB, and a thread each

Found at 3f5e11b6 by the model-run tests of the area `stress` (crash, plain use). The test's docstring has the promise, the symptom and the cause.

Fix: none yet.

Test: `tests/regressions/resource_limits/many_databases_exhaust_coordinator_memory.py`.
