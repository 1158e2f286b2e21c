# A statement is retried for 20 s beside traffic on a row, if it calls a function twice whose handler rolls back an update of that row

Seen once at 3f5e11b6 by model-run tests, and then reproduced. The test's docstring has the symptom and the cause.

Fix: a routine's rollback keeps the reserved rows, as it does in a whole transaction. Cost: other writers of such a row wait until the retry ends.

Test: `tests/regressions/retries/handler_releases_reserved_row.py`.
