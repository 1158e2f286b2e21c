# CREATE INDEX gives 42P17 "must be marked IMMUTABLE" for a function that is so marked, if it wraps to_char, array_to_string or a cast to date

Found at 3f5e11b6 by the model-run tests of the area `clients` (promise, plain use). The test's docstring has the promise, the symptom and the cause.

Fix: none yet.

Test: `tests/regressions/ddl/index_on_immutable_wrapper_is_refused.py`.
