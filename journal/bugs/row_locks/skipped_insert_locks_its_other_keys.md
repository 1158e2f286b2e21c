# A row that ON CONFLICT DO NOTHING skips keeps a lock on its other, absent key

Found by a model-run tester of the core, twice in 30,000 statements of random interleavings that also ran on PostgreSQL 15. 3f5e11b6 has it too. The test's docstring has the promise, the symptom and the cause.

Fix: from cluster version 5 on, a first pass probes each arbiter but the first for a row of the snapshot, without a lock. If the conflicting row is newer than the snapshot,
or comes from the same statement, the lock on the earlier key still remains until the transaction ends.

Cost: one more read for each further unique key, and a round trip if its index is global. On a loaded machine, an insertion of one row with one such index took 1.8 to 2.2 ms instead of 1.3 to 1.8 ms.

Test: `tests/regressions/row_locks/skipped_insert_locks_its_other_keys.py`.
