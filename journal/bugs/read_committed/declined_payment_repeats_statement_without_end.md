# At READ COMMITTED, a write never ends beside traffic on a row, if its function handles a check violation of that row

Found at 3f5e11b6 by the model-run tests of the area `isolation` (hang, plain use). The test's docstring has the promise, the symptom and the cause.

Fix: none yet.

Test: `tests/regressions/read_committed/declined_payment_repeats_statement_without_end.py`.
