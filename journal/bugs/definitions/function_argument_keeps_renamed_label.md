# A function or procedure that waits for ALTER TYPE ... RENAME VALUE stores its argument's old label, which no longer exists, at the default level too

Found at 3f5e11b6 by the model-run tests of the area `migrations` (loss, plain use). The test's docstring has the promise, the symptom and the cause.

Fix: none yet.

Test: `tests/regressions/definitions/function_argument_keeps_renamed_label.py`.
