# When ON UPDATE CASCADE changes a composite key twice, a row that references it is committed with another parent's key

Found by the model-run tests of the area `sql`. Line numbers are those of the tested commit.

- Severity: loss
- Trigger: plain use
- Promise: D11, Q1
- Expected: after all account IDs decrease by 1, the transfer on route (1,2) is on route (0,1).
- Got: UPDATE 3 without an error, and the transfer is on route (0,2), formerly (1,3): it has another target account.
- Cause: the two keys of routes queue (1,2)->(0,2) and then (0,2)->(0,1) in one queue (src/sql/planner/foreign_keys.cc:130-146).
  BuildAction (line 350) applies the whole queue in one command, which does not see its own writes, so the second change
  misses the transfer. The checks pass because another route now has the key (0,2).
- Repeats: 2 of 2 runs; control 0 of 1.

Fix: as in [constraints/cascade_bypasses_on_delete_restrict](../constraints/cascade_bypasses_on_delete_restrict.md). The input of an action comes from one
modification, so it never has two changes of one row.

Test: `tests/regressions/constraints/cascade_moves_child_to_wrong_parent.py`.
