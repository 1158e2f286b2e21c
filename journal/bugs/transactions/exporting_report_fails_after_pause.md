# A READ ONLY report that has exported or imported a snapshot gets 40001 at its COMMIT after a 4 s pause of its coordinator

Found at 3f5e11b6 by the model-run tests of the area `commit` (promise, ordinary fault). The test's docstring has the promise, the symptom and the cause.

Fix: none yet.

Test: `tests/regressions/transactions/exporting_report_fails_after_pause.py`.
