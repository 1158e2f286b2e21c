# After an upgrade from 0.1.0, some indexes whose expression has a new value are not rebuilt: a query misses the row, and a unique index admits a duplicate

Found by the model-run tests of the area `operator`. Line numbers are those of the tested commit.

- Severity: loss
- Trigger: operator action
- Promise: D18, D10, Q13
- Expected: the index is unused until it is rebuilt; the query finds the row, and a second row with the same value gets 23505 or 55000.
- Got: the index stays valid, the query returns no row, and the duplicate is committed. The cases are `date_trunc(unit, value, 'MSK')` and a
regular expression whose backslash is in another constant than its class letter.
- Cause: src/sql/catalog/function_versions.cc:40 checks the zone of `timezone` but omits the three-argument `date_trunc`, which reads the same
abbreviations. MayMatch (line 11) tests each constant separately, and not the value of the pattern.
- Repeats: 2 of 2 runs; control 0 of 1.

Fix: every regular expression of 0.1.0 counts as changed, and so does an argument that is not a plain constant. A comparison of
both releases added `date_trunc`, `date_bin`, `array_position` and calls on `"char"`. The indexes that 45c4b11 missed still have
version 0, so they are rebuilt too. Rebuilding every expression index was rejected: a unique one on `lower(email)` would refuse
new keys meanwhile. `tests/cluster/test_released_definitions.py` covers it in CI, on archives of both releases.

Test: `tests/regressions/upgrades/upgrade_keeps_stale_index.py`.
