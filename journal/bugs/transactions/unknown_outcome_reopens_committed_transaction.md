# A whole transaction reports 08007 at its first UPDATE instead of at COMMIT, so ROLLBACK TO succeeds for committed writes, and a transfer is paid twice

Found by the model-run tests of the area `seeds`. Line numbers are those of the tested commit.

- Severity: loss
- Trigger: rare fault
- Promise: G19, Q1, P5
- Expected: 08007 ends the transaction at COMMIT and leaves the session idle. Writes that ROLLBACK TO or ROLLBACK has undone are not stored.
- Got: "BEGIN; SAVEPOINT s; UPDATE; UPDATE; COMMIT", with the manager silent for 15 s, returns BEGIN, SAVEPOINT, then 08007 with the
  status "in a failed transaction". The transfer commits. ROLLBACK TO s succeeds, and the repeated statements commit it again.
- Cause: src/coordinator/session/protocol/session.cc:232-237 applies RewindToFail() to 08007 too: it runs BEGIN and SAVEPOINT again
  and fails the first query, after the commit was sent. distributed_transaction.cc:282 avoids that only for a transaction without
  an undecided predecessor on a hot row, a read of a rarely written table (used here) or a catalog read. SQL simulation seed 5818.
- Repeats: 3 of 3 runs; control 0 of 2.

Fix: a transaction whose commit has failed is not rewound to fail. Its unconfirmed results are discarded, the error is sent in their place, and the
session is idle.

Test: `tests/regressions/transactions/unknown_outcome_reopens_committed_transaction.py`.
