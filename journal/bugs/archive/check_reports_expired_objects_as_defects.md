# `archive check` reports defects in an intact archive if a base backup expires while it runs

Found at 3f5e11b6 by the model-run tests of the area `archive` (promise, plain use). The test's docstring has the promise, the symptom and the cause.

Fix: each defect is assigned to the last base backup that it affects, and is dropped if that backup has expired by the end of the check.

Test: `tests/regressions/archive/check_reports_expired_objects_as_defects.py`.
