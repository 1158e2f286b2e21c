# At READ COMMITTED, SELECT INTO with a locking clause and no LIMIT locks all rows of its query

Seen once at 3f5e11b6 by model-run tests, and then reproduced. The test's docstring has the symptom and the cause.

Fix: if a routine needs one row, each run reads only that row, and then ends. No cost.

Test: `tests/regressions/read_committed/select_into_locks_all_rows.py`.
