# An error that RAISE gave a code such as 40001 escapes the outer handlers once an inner handler has raised it again with a bare RAISE

Found at 3f5e11b6 by the model-run tests of the area `routines` (promise, rare use). The test's docstring has the promise, the symptom and the cause.

Fix: a bare RAISE records its code as any other RAISE does. A handler runs only for an error that may be caught, so no real conflict becomes catchable. No cost.

Test: `tests/regressions/routines/reraised_error_escapes_handler.py`.
