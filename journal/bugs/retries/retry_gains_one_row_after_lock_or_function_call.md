# An update of many busy rows takes one attempt for each, with a function call per row, after pg_advisory_lock(), or in a deferred trigger

These model-found variants remain after the fix of [another bug](function_starves_whole_table_update.md). The script's docstring has the promise, the symptom and the cause.

Fix: none yet. The first variant would have to run a function's further queries in an attempt that has already read an outdated row.

Test: `tests/regressions/retries/retry_gains_one_row_after_lock_or_function_call.py`.
