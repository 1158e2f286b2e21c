# While one group is down, transactions on a healthy group's rows hang if they read a replicated table, and keep their row locks

Found by the model-run tests of the area `history`. Line numbers are those of the tested commit.

- Severity: hang
- Trigger: ordinary fault
- Promise: G6, D14
- Expected: every group has the replicated table, so a transaction that writes only to group 0 is not delayed by the failure of group 1.
- Got: about half of these transactions wait for group 1 until statement_timeout (2 s). The script stops two members to make the wait
long; the code path is the same during a failover.
- Cause: src/sql/executor/remote_call.cc:52 chooses the replica as the transaction ID modulo the group count, whether or not that group
is reachable, and src/coordinator/transaction/fragment_stream.cc:254 resends only to the same group.
- Repeats: 4 of 4 runs; control 0 of 2.

Fix: `DistributedTransaction::ChooseReplicaGroup()` takes the transaction's first participant, or without one a group whose link is open.
The read withdraws an early prepare on that participant, so such a commit can take one more round trip. A transaction without locks whose
read was sent before the link closed still waits for that group's failover. Resending it to another group would let a read that crashes
its primary reach every group.

Test: `tests/regressions/transactions/replicated_read_waits_for_failed_group.py`.
