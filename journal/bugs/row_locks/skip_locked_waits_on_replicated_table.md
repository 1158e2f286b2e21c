# FOR UPDATE SKIP LOCKED waits for a row of a replicated table that a foreign key check has locked

Found by the model-run tests of the area `commit`. Line numbers are those of the tested commit.

- Severity: hang
- Trigger: plain use
- Promise: G24
- Expected: the statement returns the other row at once.
- Got: it waits until the inserting transaction ends; here statement_timeout gives 57014.
- Cause: src/sql/planner/modification_nodes.cc:411 skips only on the first replica and waits on the others, but a foreign
  key check locks only the replica beside the child row (foreign_keys.cc:270).
- Repeats: 3 of 3 runs; control 0 of 2.

Fix: FOR UPDATE SKIP LOCKED on a replicated table first probes the lock on every replica, which costs one more round trip. It still waits
for a foreign key check that locks the row between the probe and the lock: skipping then would keep the row locked on the other replicas.

Test: `tests/regressions/row_locks/skip_locked_waits_on_replicated_table.py`.
