# If an event trigger truncates or rewrites a table with a deferred unique key and then inserts duplicates, they commit

Found by a model-run review of the fix of [deferred_unique_key_refuses_truncate](deferred_unique_key_refuses_truncate.md), which introduced it.

- Severity: wrong
- Trigger: plain use
- Promise: D10, D12
- Expected: the transaction fails, with 23505 at its commit as in PostgreSQL 15, or with 55006.
- Got: it commits, and two rows have the same value of the unique key.
- Cause: CheckDdlKeepsPendingKeys() in src/sql/ddl/deferred_constraints.cc compares the catalogs before and after the whole statement, including its event triggers. It takes a new storage ID for a rewrite by CREATE TABLE, and removes the checks of the rows that the trigger wrote after its own TRUNCATE or rewrite.

Fix: DDL removes no pending check. A rewrite that changes the type of a pending key's column gives `55006` again. No release had this bug.

Test: `tests/regressions/constraints/event_trigger_commits_duplicate_of_deferred_key.py`.
