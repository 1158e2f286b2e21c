# If remove-group switches right after a large UPDATE, the remaining group serves nothing until it has written that commit back

Found at 3f5e11b6 by the model-run tests of the area `resize` (hang, plain use). The test's docstring has the promise, the symptom and the cause.

Fix: none yet.

Test: `tests/regressions/resize/switch_waits_for_write_back.py`.
