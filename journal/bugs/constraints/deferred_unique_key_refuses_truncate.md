# After a write without duplicates to a table with a deferred unique key, TRUNCATE or a rewrite fails with 55006

Found by a model-run comparison of random bulk transactions with PostgreSQL 15.

- Severity: needless failure
- Trigger: plain use
- Promise: D12
- Expected: both succeed, as in PostgreSQL 15, which queues a check of such a key only for a possible duplicate.
- Got: 55006, "pending trigger events". docs/sql.md lists that only for foreign keys.
- Cause: every written key stays pending until the commit, and src/sql/ddl/deferred_constraints.cc refuses this DDL for any pending check.

Fix: a unique key no longer refuses this DDL. The values stay pending, because [triggers can have inserted rows](event_trigger_commits_duplicate_of_deferred_key.md).
So a rewrite that changes the type of the key's own column still gives `55006`, which PostgreSQL gives only with a pending duplicate. With a pending duplicate, a rewrite gives `23505` and `TRUNCATE` succeeds,
where PostgreSQL gives `55006`. Cost: none.

Test: `tests/regressions/constraints/deferred_unique_key_refuses_truncate.py`.
