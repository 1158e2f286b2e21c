# A user's `make_interval` gets seven arguments

Found by a model-run tester, which created and called a function under each of 1,778 built-in names. Only this one failed. The test's docstring has the promise, the symptom and the cause.

Fix: none yet.

Test: `tests/regressions/routines/user_make_interval_gets_seven_arguments.py`.
