# A manager primary whose store hangs keeps its role; after a data failover, committed transactions then stay prepared, and their rows stay locked

Found by the model-run tests of the area `storage`. Line numbers are those of the tested commit.

- Severity: hang
- Trigger: rare fault
- Promise: G4, P5, G14
- Expected: a primary "whose store hangs while requests wait for it" hands over (docs/guarantees.md), and pg_xact_status answers within 30 s.
- Got: an UPDATE of the committed row, and then pg_xact_status, each wait for the whole 16 s. manager-0 stays the primary.
- Cause: src/manager/manager_store.cc:63-68 needs a read of the abort set for each committed ID, and leaves a read that would block to a worker that nothing
monitors. Reads also queue behind a hung Save() there. Only data nodes have the rule of src/datanode/primary.cc:129.
- Repeats: 2 of 2 runs; control 0 of 2.

Fix: the manager uses the `MonitoredWorker` and the timeouts of the data nodes. A primary hands over if a read of an outcome waits and its store has completed
no file operation for 4 s, and chooses no stalled standby. The log of a manager whose store stays hung is still not truncated.

Test: `tests/regressions/manager/manager_with_hung_store_never_hands_over.py`.
