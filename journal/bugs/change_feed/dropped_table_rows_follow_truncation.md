# A dropped table's insertions are sent after the truncation of the table that has taken its name, so a subscriber keeps them or stops at a duplicate key

Found by a model-run tester of recent fixes, in a comparison with PostgreSQL 15. It is a regression of b5eeca6c: 78f3819f and 3f5e11b6 do not have it.

Symptom: the stream had the truncation, and then the insertions of both tables under one name.

Cause: RouteTracker::PrecedesSentTruncation() compares table IDs, but a subscriber identifies a table by its name, and truncations are sent first.

Fix: a sent truncation also replaces the earlier changes of another table that are sent under its name.

Test: `tests/regressions/change_feed/dropped_table_rows_follow_truncation.py`.
