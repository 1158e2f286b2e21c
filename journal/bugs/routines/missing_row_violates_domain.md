# SELECT * INTO a %ROWTYPE variable fails with 23502 if it finds no row and a column's domain forbids NULL, so IF NOT FOUND is never reached

Found at 3f5e11b6 by the model-run tests of the area `routines` (promise, plain use). The test's docstring has the promise, the symptom and the cause.

Fix: none yet.

Test: `tests/regressions/routines/missing_row_violates_domain.py`.
