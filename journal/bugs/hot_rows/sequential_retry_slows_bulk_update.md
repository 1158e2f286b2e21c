# After one lock inversion, a bulk UPDATE or a batch of statements needs a round trip for every few rows, and holds its hot rows over 10 times as long

Found by a model-run tester of the fixes for hot rows.
It is a regression of 1a114f0f: with a round trip of 6 ms, the script's payout run takes 9.8 s, against 0.6 s on 78f3819f. 3f5e11b6 has no sequential retry.
It first showed beside plain transfers on loopback, where an `UPDATE ... FROM unnest()` of 10,000 cold rows took 3 instead of 0.5 s.

Cause: `RequestSequencer::CanSend()` holds back every later locking request of the attempt, also the many that one statement sends for uncontended rows.

Fix: only the first 32 requests of an attempt are sent one at a time. A cycle among the later ones is left to the deadlock probes, as in 3f5e11b6.

Test: `tests/regressions/hot_rows/sequential_retry_slows_bulk_update.py`.
