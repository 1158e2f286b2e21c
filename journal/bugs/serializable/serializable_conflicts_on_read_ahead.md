# A SERIALIZABLE transaction that looks up ten or more keys through an index gets 40001 for a write to a key that it has not searched

Found at 3f5e11b6 by the model-run tests of the area `isolation` (promise, plain use). The test's docstring has the promise, the symptom and the cause.

Fix: `RangeReader` shares no cursor if its access records reads, so each range is recorded as searched. Cost: at SERIALIZABLE, each of many ascending look-ups opens its own cursor, which was not measured. Over 1,024 of them merge into one range, as documented.

Test: `tests/regressions/serializable/serializable_conflicts_on_read_ahead.py`.
