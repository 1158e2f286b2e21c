# A report that calls set_config() for each tenant gives every tenant the last tenant's total, if a stable function reads that setting

Found at 78f3819f by a model-run tester of the area `clients` (wrong, rare use), in a comparison with PostgreSQL 15. 3f5e11b6 has it too.

Symptom: with set_config() in LATERAL or WHERE, each call of the stable function reads the value that the batch's last row has set.

Cause: HasDependentCalls() in src/sql/planner/volatility.cc pairs set_config() only with built-in readers of settings. A stable routine can read them too, so `runs_row_by_row` stays false.

Fix: a stable routine counts as a reader of settings. Cost: a statement with both it and `set_config()` runs one row at a time.

It does not count as a reader of sequences: `currval()` is volatile, and every bulk insertion with a serial column and a stable routine would run that way.

Test: `tests/regressions/routines/stable_function_reads_setting_of_last_row.py`.
