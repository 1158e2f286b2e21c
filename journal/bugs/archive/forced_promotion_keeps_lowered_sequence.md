# A forced promotion can keep the sequence positions of a failed batch

Found by a model from reading the code. A promotion resets only the sequences of the `Progress`. A batch that was the first to change one, by `setval()`, and then failed, left it below the values of existing rows.

Fix: the earlier position of such a sequence joins the `Progress` in a batch of its own. A failed batch can still leave a sequence advanced, which only skips values. The assignments of a batch now share their round trips.

Test: `StandbyTest.RecordsASequenceBeforeABatchMovesItBack`.
