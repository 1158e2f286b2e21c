# A volatile function in RETURNING, or in the WHEN of an AFTER trigger, sees the changes of later rows, so a running total is the final total in each row

Found at 78f3819f by a model-run tester of the area `clients` (wrong, rare use), in a comparison with PostgreSQL 15. 3f5e11b6 has it too.

Symptom: for an UPDATE or a DELETE of several rows, all calls see the state after the last row, and the trigger does not fire.

Cause: probably, `runs_row_by_row` limits only the coordinator's operators to one row (CreateOperator() in src/sql/executor/operator.cc:88). A write that runs beside its scan on the data nodes has changed all rows before the first call.

Fix: in a statement that runs one row at a time, the coordinator requests each write whose row is returned or fires a trigger, also for a co-located `INSERT ... SELECT`. Cost: one round trip for each such row.

Test: `tests/regressions/routines/returning_function_sees_later_rows.py`.
