# A READ ONLY report that has exported or imported a snapshot gets 40001 at its COMMIT after a 4 s pause of its coordinator

Found at 3f5e11b6 by the model-run tests of the area `commit` (promise, ordinary fault). The test's docstring has the promise, the symptom and the cause.

Fix: the export and the import prevent a retry by removing the session's checkpoint, and no longer call `ExposeId()`. Such a report then commits like any other, without the manager. It has no cost.

Test: `tests/regressions/transactions/exporting_report_fails_after_pause.py`.
