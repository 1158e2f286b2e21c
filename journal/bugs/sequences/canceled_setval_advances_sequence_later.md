# A setval() that has failed with 57014 advances the sequence afterwards

Suspected in a model-run review, and reproduced on 3f5e11b6. The test's docstring has the promise, the symptom and the cause.

Fix: none yet. A reservation for every `setval()` would change how the managers apply the operation, and would cost each call a second round trip.

Test: `tests/regressions/sequences/canceled_setval_advances_sequence_later.py`.
