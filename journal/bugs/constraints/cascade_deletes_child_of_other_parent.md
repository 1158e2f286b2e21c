# A statement that deletes a parent and gives its key to another parent also deletes the children of that other parent

Found by the model-run tests of the area `sql`. Line numbers are those of the tested commit.

- Severity: loss
- Trigger: plain use
- Promise: D11, Q6, Q1
- Expected: entry 10 is deleted with account 1, and entry 20 follows account 2 to the ID 1.
- Got: entry 20 is deleted too, without an error.
- Cause: src/sql/planner/foreign_keys.cc:135,208 keeps one queue per key and action, and runs the queues in the order of their
  creation, not of the changes. An earlier UPDATE in the statement makes all update cascades precede the delete cascade.
- Repeats: 2 of 2 runs; control 0 of 1.

Fix: as in [constraints/cascade_bypasses_on_delete_restrict](../constraints/cascade_bypasses_on_delete_restrict.md). Each WITH query is a modification of its
own.

Test: `tests/regressions/constraints/cascade_deletes_child_of_other_parent.py`.
