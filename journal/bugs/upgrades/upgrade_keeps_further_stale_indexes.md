# After an upgrade from 0.1.0, a unique index admits a duplicate, and a row cannot be deleted

Found by the model-run tests of the area `tools`. Line numbers are those of the tested commit.

- Severity: loss
- Trigger: operator action
- Promise: D18, D10
- Expected: both indexes are rebuilt. The duplicate gets 23505 or 55000, and the DELETE succeeds.
- Got: the duplicate is committed, and the DELETE fails with 22004.
- Cause: as in upgrades/upgrade_keeps_stale_index, src/sql/catalog/function_versions.cc:23 misses
expressions: SIMILAR TO with another escape character, whose constant has no backslash, and
array_position() with a NULL start, which now raises an error.
- Repeats: 3 of 3 runs; control 0 of 1.

Fix: as in `upgrades/upgrade_keeps_stale_index`. Until its rebuild, an index ignores an error in the old key of a deleted or
updated row; for a global index that deletion goes to every group. `tests/cluster/test_released_definitions.py` covers it in CI,
on archives of both releases.

Test: `tests/regressions/upgrades/upgrade_keeps_further_stale_indexes.py`.
