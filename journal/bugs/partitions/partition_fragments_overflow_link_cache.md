# Twenty different single-row UPDATEs on a table with 365 partitions run about 70 times slower than one, and delay all other transactions of the group by seconds

Found at 3f5e11b6 by the model-run tests of the area `stress` (hang, plain use). The test's docstring has the promise, the symptom and the cause.

Fix: none yet.

Test: `tests/regressions/partitions/partition_fragments_overflow_link_cache.py`.
