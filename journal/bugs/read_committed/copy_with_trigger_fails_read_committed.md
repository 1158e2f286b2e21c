# At READ COMMITTED, COPY FROM gives 40001 if its trigger reads without a lock and writes a row that another transaction has written meanwhile

Found at 3f5e11b6 by the model-run tests of the area `isolation` (promise, plain use). The test's docstring has the promise, the symptom and the cause.

Fix: `RepeatableRowSource` stores the rows of `COPY`, so it runs again as any statement does. Cost: at READ COMMITTED, a temporary file for the input beyond `work_mem`.

Test: `tests/regressions/read_committed/copy_with_trigger_fails_read_committed.py`.
