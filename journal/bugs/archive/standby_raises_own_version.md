# If the source raises its cluster version first, the rolling upgrade of its standby takes that standby down, and cannot be rolled back

Found at 3f5e11b6 by the model-run tests of the area `migrations` (promise, plain use). The test's docstring has the promise, the symptom and the cause.

Fix: only a command activates the version of an object. A node refuses a higher one with 0A000, which names `raise-version`, so its standby serves its last state until then.
The objects of `id-ranges` are shared by all clusters, and so always have version 4.

Test: `tests/regressions/archive/standby_raises_own_version.py`.
