# A write in the first seconds of a group's outage closes the connection with 57P01 instead of failing with 57P03 or 57014

Found by a model-run tester of the area `locks` (promise, ordinary fault). It is a regression of the fix of
[locks_outlast_failed_transaction](../global_locks/locks_outlast_failed_transaction.md): 78f3819f and 3f5e11b6 do not have it.

- Symptom: with two members of a group killed or paused, an autocommit `UPDATE` gets `FATAL` after 35 s, or after 6 s under a `statement_timeout` of 1 s. Its client must treat the outcome
  as unknown, and loses its session-level locks. So does each transaction that has written to the group before. A write that starts 3 s into the outage gets the promised errors.
  Without a majority of managers, a `lock_timeout` gives `57P01` instead of `55P03`.
- Cause: `ConfirmLockReleases()` awaits the group, although that group can serve no other session either. docs/locks.md describes this, but guarantees.md, operations.md and clients.md promise the other errors.

Fix: after the 5 s, a group without a link counts as having released the locks, if the manager is reachable. The error still comes up to 5 s later than in 3f5e11b6.

Test: `tests/regressions/transactions/write_to_unavailable_group_closes_connection.py`.
