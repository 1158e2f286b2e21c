# A read of a replicated table that is in flight when a group fails waits 30 s for that group, and then gets 57P03

Found by the model-run tests of the area `protocol`. Line numbers are those of the tested commit.

- Severity: hang
- Trigger: two failed members of one group, of which the primary fails silently
- Promise: G6, D14
- Expected: group 0 is healthy and has the whole table, so the read continues there once the link to group 1 has closed (2 s).
- Got: each client that repeats the read sends one to group 1 within those 2 s, so all of them hang, until statement_timeout (8 s here).
- Cause: DistributedTransaction::ChooseReplicaGroup() avoids only a link that is closed already. FragmentStream::HandleFailure()
(src/coordinator/transaction/fragment_stream.cc) queues the lost request on the same GroupClient, for up to GroupClient::kTimeout.
This is the part of transactions/replicated_read_waits_for_failed_group.py that d6b57d8 did not fix.
- Repeats: 3 of 3 runs; control 0 of 2. The control has the same fault, and starts its reads after the link has closed.

Fix: a read that any replica can serve chooses its group again whenever it is resent. All replicas have the same keys, so it skips the
delivered rows as on a new primary.

Test: `tests/regressions/transactions/replicated_read_stays_on_failed_group.py`.
