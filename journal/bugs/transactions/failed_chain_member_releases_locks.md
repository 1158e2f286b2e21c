# A whole transaction that fails on an undecided version returns results that fit no snapshot

Found by seed 319257 of the SQL simulation at 67159d07.

- Severity: wrong
- Trigger: a slow group
- Promise: P2
- Interleaving: W1 passes row A on. T updates B, takes over A, and fails a `CHECK` on W1's version. T's primary releases B. W2 updates B and commits before W1.
  T then returns B without W2, and an error that needs W1.
- Cause: the release assumed that holding all locks at one instant suffices. T's snapshot also has to follow the commits of its predecessors.

Reading every release path found three more of the kind:

| Path | Fix |
|---|---|
| A failure, on this group or another | Only the rows whose chains contain all undecided predecessors are released. A declined payment thus still frees its one hot row at once |
| The predecessor is on another group | Nothing is released until the abort |
| The response of `kWithoutPrepare` counted as a vote, so the coordinator ignored a failover, which loses the locks | It counts as lost state |
| An abort removed its dependents, whose coordinators may have cancelled the request that would have named that predecessor | Dependents keep their locks until their own abort, and their chains are closed meanwhile |

Tests: `UncommittedChainMemberTest`, `CommitChainTest.DependentOfAnAbortedTransactionKeepsItsLocks` and `tests/regressions/transactions/failed_chain_member_releases_locks.py`.
