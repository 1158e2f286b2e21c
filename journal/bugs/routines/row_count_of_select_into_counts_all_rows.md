# ROW_COUNT after WITH ... (UPDATE ...) SELECT ... INTO is the query's full row count instead of 1

Found by a model-run tester of READ COMMITTED, in a comparison with PostgreSQL 15. 3f5e11b6 has it too. The test's docstring has the promise, the symptom and what is known of the cause.

Fix: a SELECT with a modifying WITH query runs to its end, and `ReadResult()` kept and counted all of its rows. It now discards those beyond the request's `max_row_count`. No cost. A comparison then showed that CALL and DO replaced ROW_COUNT, which PostgreSQL leaves unchanged. They now do so too.

Test: `tests/regressions/routines/row_count_of_select_into_counts_all_rows.py`.
