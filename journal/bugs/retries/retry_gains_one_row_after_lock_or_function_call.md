# An update of many busy rows takes one attempt for each, with a function call per row, after pg_advisory_lock(), or in a deferred trigger

These model-found variants remain after the fix of [another bug](function_starves_whole_table_update.md). The script's docstring has the promise, the symptom and the cause.

Fix: after conflicts on several rows, a session-level lock and a commit with deferred work leave the attempt one-shot (`MustStayOneShot()`). An attempt with an outdated read goes on with those queries of a function that lock all their rows, up to 16 for each call, and its successor inherits the rows.
A function that reads without a lock between its writes still ends the attempt there.

Test: `tests/regressions/retries/retry_gains_one_row_after_lock_or_function_call.py`.
