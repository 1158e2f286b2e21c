# If the source raises its cluster version first, the rolling upgrade of its standby takes that standby down, and cannot be rolled back

Found at 3f5e11b6 by the model-run tests of the area `migrations` (promise, plain use). The test's docstring has the promise, the symptom and the cause.

Fix: none yet.

Test: `tests/regressions/archive/standby_raises_own_version.py`.
