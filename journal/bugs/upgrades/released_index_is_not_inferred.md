# An upsert on an expression or partial index of either release fails with 42P10 after an upgrade or a restore

Found by a model-run test.

- Severity: promise
- Trigger: operator action
- Promise: O24, Q6
- Expected: the same INSERT ... ON CONFLICT finds the existing row, and a target with another meaning gives 42P10.
- Got: 42P10 for an IN list with a column of another type. After a restore, also for a converted ARRAY[] and a row IS DISTINCT FROM with NULL.
- Cause: inference compares trees. The releases converted all items of IN to one type. They print a conversion of ARRAY[] as a cast, which binds to
  casts of the elements, and a row comparison as `n IS DISTINCT FROM NULL`, which binds to IS NOT NULL.

Fix: inference normalizes a cast of `ARRAY[]` and `IS DISTINCT FROM NULL` on both sides. If no index matches, it binds the target
again with one type for all items of `IN`, but only where that changes no comparison. A first version lacked this condition and
inferred five inequivalent indexes, which the script now checks. Lists such as `int_column IN (real_column, 1)` therefore still
give 42P10, and `CHANGELOG.md` has an upgrade step. The cost is another copy of each key and predicate when an upsert is bound.

Test: `tests/regressions/upgrades/released_index_is_not_inferred.py`.
