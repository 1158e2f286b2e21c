# A valid UPDATE fails with 23503 if ON UPDATE CASCADE changes one row twice, or changes a row that the statement has changed

Found by the model-run tests of the area `sql`. Line numbers are those of the tested commit.

- Severity: wrong
- Trigger: plain use
- Promise: D11, Q1
- Expected: the account's new ID reaches both columns of routes and transfers; the tree is renumbered.
- Got: 23503 from both statements.
- Cause: src/sql/planner/foreign_keys.cc:109,130 queues key values, not rows. BuildAction (line 350) applies (1,1)->(100,1) and
  (100,1)->(100,100) in one command, so the second misses the row; BuildKeyLock (line 254) checks a key that no row has any more.
- Repeats: 2 of 2 runs; control 0 of 1.

Fix: as in [constraints/cascade_bypasses_on_delete_restrict](../constraints/cascade_bypasses_on_delete_restrict.md). If an action of the statement can change
the referencing table, a missing key or a MATCH FULL violation is an error only if a row still has it.

Test: `tests/regressions/constraints/cascade_checks_intermediate_keys.py`.
