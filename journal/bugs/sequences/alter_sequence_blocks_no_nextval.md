# ALTER SEQUENCE does not block nextval, so a migration that restarts or replaces a sequence at its current position repeats IDs

Found at 3f5e11b6 by the model-run tests of the area `migrations` (wrong, rare use). The test's docstring has the promise, the symptom and the cause.

Fix: `ALTER SEQUENCE`, `DROP SEQUENCE` and any other DDL that changes more than a sequence's owner, grants or comment, takes the table lock of its ID. A draw or a `setval()` waits
for that lock without recording an access. Both check again after the manager's reply: the draw is then repeated, and the `setval()` fails if the definition has changed. No test forces that second check.

Cost: such DDL needs a lock round trip, and a discarded draw leaves a gap. A caller that has waited for a committed change gets 40001 unless it is retried.
At READ COMMITTED it continues with the new definition, unless the sequence was renamed or dropped.
A migration that alters a sequence and then its table aborts the writers that wait for the sequence.

Test: `tests/regressions/sequences/alter_sequence_blocks_no_nextval.py` and `sequence_lock_delays_draws.py`.
