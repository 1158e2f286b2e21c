# A primary whose table files take 3 s per read keeps its role beside two healthy standbys, and a single-row UPDATE takes over 20 s

Found by the model-run tests of the area `storage`. Line numbers are those of the tested commit.

- Severity: hang
- Trigger: rare fault
- Promise: P5, G4
- Expected: writes resume within 10 s, for example through a handover, as they do if the reads hang entirely.
- Got: the UPDATE takes 21.5 s, and there is no handover.
- Cause: src/datanode/monitored_worker.cc:43-45 resets the stall time after any completed file operation, so src/datanode/primary.cc:137 never sees 4 s.
One point miss makes many reads (src/storage/row_cache.cc:176). The rules of the log do not see the store, because the log is only written.
- Repeats: 3 of 3 runs; control 0 of 2.

Fix: each read job adds up the 250 ms intervals that a single file read spans, and the primary hands over at 4 s. A demotion joins the read threads, which blocks
the member, so the rule applies only while both standbys are available; otherwise it would turn slow reads into the loss of the majority. The demoted member
reports itself as stalled for 60 s. Without that, a statement could be aborted by every primary in turn if all disks are slow.

Cost: if all disks are that slow, up to three handovers a minute abort the open transactions. With a standby down, the reads stay slow.
`tests/regressions/storage/slow_reads_without_healthy_standbys.py` covers both cases.

Test: `tests/regressions/storage/primary_with_slow_store_never_hands_over.py`.
