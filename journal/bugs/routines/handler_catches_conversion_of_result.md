# A function's handler catches the failed conversion of its RETURN value

Seen once at 3f5e11b6 by model-run tests, and then reproduced. The test's docstring has the symptom and the cause.

Fix: the value is converted after the body has ended. No cost.

Test: `tests/regressions/routines/handler_catches_conversion_of_result.py`.
