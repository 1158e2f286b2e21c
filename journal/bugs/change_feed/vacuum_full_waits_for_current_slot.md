# VACUUM FULL never ends while a replication slot exists, although its consumer has confirmed every commit

Found at 3f5e11b6 by the model-run tests of the area `feed` (hang, plain use). The test's docstring has the promise, the symptom and the cause.

Fix: while an erasure waits for the members' files, the primary logs a new mark whenever the slots have confirmed the previous ones. That is up to four small entries a second. From version 5 on, the notice says
whether the archive or a slot holds the log.

Test: `tests/regressions/change_feed/vacuum_full_waits_for_current_slot.py`.
