# An index that is built online on a replicated table lacks a row on every group but the first

Found by a model-run tester of the area `locks` (wrong answer, plain use). It is a regression of the fix of
[online_index_waits_with_entry_locks](online_index_waits_with_entry_locks.md): 78f3819f and 3f5e11b6 do not have it.

- Symptom: after `CREATE INDEX` beside an `UPDATE` that gets `40001` or rolls back, 22 of 40 joins miss their row, and `cluster verify` reports the missing entry.
  Six random writers without any proxy or fault caused it for a unique index too, within 12 builds on a replicated table.
- Cause: the pass reports its skipped entries as the affected row count, and `RouteKind::kEveryReplica` uses only that of group 0. The groups lock independently, so
  the pass can precede the writer on group 0 and follow it on another.

Fix: the plan of an index build adds the counts of all groups.

Test: `tests/regressions/ddl/online_index_of_replicated_table_misses_entry.py`.
