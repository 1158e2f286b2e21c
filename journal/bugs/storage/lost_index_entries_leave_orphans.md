# After an UPDATE that renumbers primary keys, ON DELETE CASCADE leaves rows without a parent

Found by the model-run tests of the area `tools`. Line numbers are those of the tested commit.

- Severity: loss
- Trigger: plain use
- Promise: D11
- Expected: deleting the customer deletes all 10 of its cards.
- Got: the DELETE commits, and some cards remain and reference no customer.
- Cause: that of constraints/key_update_loses_global_index_entries. The action and the removal check
(src/sql/planner/foreign_keys.cc:350-369) both read the global index that has lost entries.
- Repeats: 3 of 3 runs; control 0 of 1.

Fix: as in [constraints/key_update_loses_global_index_entries](../constraints/key_update_loses_global_index_entries.md).

Test: `tests/regressions/storage/lost_index_entries_leave_orphans.py`.
