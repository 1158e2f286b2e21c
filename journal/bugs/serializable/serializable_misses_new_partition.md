# Two SERIALIZABLE transactions commit a write skew if one has read a range without a partition, and the other creates and fills that partition

Found at 3f5e11b6 by the model-run tests of the area `isolation` (wrong, rare use). The test's docstring has the promise, the symptom and the cause.

Fix: none yet.

Test: `tests/regressions/serializable/serializable_misses_new_partition.py`.
