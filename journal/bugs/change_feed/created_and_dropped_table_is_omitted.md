# The writes to a published table are omitted if their transaction creates and drops it

Suspected by a model-run tester, and reproduced against PostgreSQL 15 (wrong, rare use).

Cause: `RouteTracker` assumed that no consumer has such a table, and sent the truncation of a new table only if its name existed before the transaction. But a subscriber keeps its table when the publisher drops it.

Fix: both exceptions are removed. One case of `table_that_leaves_stream_loses_changes.py` expected the omission, against its own docstring, and now expects the insertion that PostgreSQL sends.

Cost: as with PostgreSQL, a subscriber of `FOR ALL TABLES` stops if it lacks a scratch table that a transaction creates, writes and drops.

Test: `tests/regressions/change_feed/created_and_dropped_table_is_omitted.py`.
