# The coordinator crashes if an event trigger or a TRUNCATE trigger writes a new table that has a deferred foreign key or trigger

Found at 3f5e11b6 by the model-run tests of the area `memory` (crash, rare use). The test's docstring has the promise and the symptom.

Cause: `CheckDdlKeepsPendingKeys()` looked up each checked table in the catalog from before the DDL.

Fix: it skips a table that the DDL or its trigger has created.

Test: `tests/regressions/routines/ddl_trigger_with_deferred_check_crashes_coordinator.py`.
