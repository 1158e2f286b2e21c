# A function call gives 42809 if it matches a procedure of the same name through that procedure's OUT parameters

Found in model-run tests of the fixes of backups. 3f5e11b6 has it too. The test's docstring has the promise, the symptom and what is known of the cause.

Fix: none yet.

Test: `tests/regressions/routines/function_call_selects_procedure.py`.
