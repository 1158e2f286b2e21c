# A whole-table UPDATE within a function takes one attempt for each changed row

A model-written variant of [another bug](function_starves_whole_table_update.md), with the same cause, fix and cost. It also checks that the attempt that locks first
neither commits, nor runs a handler or a later query, after it has combined an outdated read with a newer row.

Test: `tests/regressions/retries/function_starves_whole_table_update_with_outdated_read.py`.
