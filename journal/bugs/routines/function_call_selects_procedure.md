# A function call gives 42809 if it matches a procedure of the same name through that procedure's OUT parameters

Found in model-run tests of the fixes of backups. 3f5e11b6 has it too. The test's docstring has the promise, the symptom and what is known of the cause.

Fix: as in PostgreSQL, the kind of the call decides whether output parameters take arguments, and not the kind of the routine. So CALL of a function with an output parameter gives 42809. No cost.

Test: `tests/regressions/routines/function_call_selects_procedure.py`.
