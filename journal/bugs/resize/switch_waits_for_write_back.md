# If remove-group switches right after a large UPDATE, the remaining group serves nothing until it has written that commit back

Found at 3f5e11b6 by the model-run tests of the area `resize` (hang, plain use). The test's docstring has the promise, the symptom and the cause.

Fix: a target is not ready while over 16 MiB of commits await its write-back worker. A commit above the horizon is no such work yet, but could become it between the report and the last import.
So a target also logs no new horizon from the notice that the switch is imminent until it serves the new map, which protects its standbys too. The manager keeps that notice up during the whole drain.
A source is ready only by the cursor that its target has answered, and a new source primary waits for its store only before a scan.

Counting all unstored commits was considered and not built: under steady load, those above the horizon alone exceed any useful limit, and the switch would never come.

Cost: the switch can follow the write-back of a large commit. A target keeps the commits of the drain in memory that much longer. A group whose write-back never keeps within 16 MiB delays the switch for as long.

Test: `tests/regressions/resize/switch_waits_for_write_back.py`.
