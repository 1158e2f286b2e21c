# An upsert that names a partial or expression index works in 0.1.0, and always fails with 42P10 after the upgrade

Found by the model-run tests of the area `operator`. Line numbers are those of the tested commit.

- Severity: promise
- Trigger: operator action
- Promise: O24, Q6
- Expected: the same INSERT ... ON CONFLICT succeeds after the upgrade.
- Got: 42P10 "there is no unique or exclusion constraint matching the ON CONFLICT specification", if the index compares a date with a timestamp,
or casts an interval or a "char" to text. The automatic rebuild does not end it. The first two also fail after a restore of the 0.1.0 backup.
- Cause: InferArbiters (src/sql/binder/bind_insert.cc:217) compares the stored expression with a newly bound one, and these casts now bind to other
functions: src/sql/expression/resolver.cc:59, src/sql/functions/registry.cc:19 and src/sql/functions/casts.cc:103.
- Repeats: 2 of 2 runs; control 0 of 1.

Fix: inference compares casts by their types, whatever function each release chose. That also makes `ON CONFLICT ((period::text))`
work for a new index. `tests/cluster/test_released_definitions.py` covers it in CI, on archives of both releases.

Test: `tests/regressions/upgrades/upgrade_breaks_on_conflict_inference.py`.
