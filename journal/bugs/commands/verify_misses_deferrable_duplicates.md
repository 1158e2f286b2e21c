# `cluster verify` exits with 0 although two rows have one key of a DEFERRABLE unique constraint

Found by the model-run tests of the area `tools`. Line numbers are those of the tested commit.

- Severity: promise
- Trigger: operator action
- Promise: O26 ("Two rows with one key, also on different groups")
- Expected: exit status 1, as for the control, whose constraint is not deferrable.
- Got: exit status 0. An old copy of one group's directories creates the duplicates; once such a group
refuses to serve, this script passes without proving a fix.
- Cause: src/verify/table_verifier.cc:130 finds duplicates only through an index that cannot hold
them, and the index of a deferrable constraint is not `is_unique`. f3ce196 has a fix and a test.
- Repeats: 3 of 3 runs; control 0 of 1.

Fix: `verify` searches each deferrable key for duplicates with a query, and each enum column for unknown labels.
`tests/cluster/test_verify.py` plants both in the stores; this script proves nothing once an old copy of a group refuses to serve.

Test: `tests/regressions/commands/verify_misses_deferrable_duplicates.py`.
