# At READ COMMITTED, a trigger or the next statement misses the rows of a FOR KEY SHARE holder or referencing writer for which it has waited

Found at 3f5e11b6 by the model-run tests of the area `isolation` (wrong, plain use). The test's docstring has the promise, the symptom and the cause.

Fix: none yet.

Test: `tests/regressions/read_committed/wait_for_key_share_holder_is_not_repeated.py`.
