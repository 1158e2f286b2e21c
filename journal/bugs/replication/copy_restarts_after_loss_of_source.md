# If the source of a copy of the store stays down, the receiver discards its files and copies the whole store from the new primary

Found by the model-run tests of [large stores](../../large-stores.md).

- Severity: long wait
- Trigger: two ordinary faults
- Promise: O15
- Expected: the copy continues from the other peer, and receives about one store in total.
- Got: it receives the files of the first source, and then the whole store of the second.
- Cause: each member compacts its own store, so two members have no table file in common (src/replication/seeding_source.h).

Fix: none yet. A copy by key ranges would resume from any peer, but would rebuild the files from rows.

Test: `tests/regressions/replication/copy_restarts_after_loss_of_source.py`.
