# A setval() that has failed with 57014 advances the sequence afterwards

Suspected in a model-run review, and reproduced on 3f5e11b6. The test's docstring has the promise, the symptom and the cause.

Fix: from cluster version 5, every `setval()` first reserves the sequence (`SequenceOperation::always_reserves`), and assigns only while that reservation holds. A draw ends a
reservation, and now so does a read of `last_value`: otherwise a session could read the old position after the error, and draw from the new one later.
`setval_cannot_be_canceled.py` has that case.

Cost: a second round trip to the manager for each `setval()` that moves a sequence forward. A cluster keeps the bug until its version is raised to 5.

Test: `tests/regressions/sequences/canceled_setval_advances_sequence_later.py`.
