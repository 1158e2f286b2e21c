# A statement that calls txid_current() or pg_current_snapshot() between a locked and a plain read commits a wrong total

Found by the model-run tests of the area `commit`. Line numbers are those of the tested commit.

- Severity: loss
- Trigger: plain use
- Promise: P2
- Expected: every stored total of the two accounts is 200, or the statement fails with 40001.
- Got: the totals 190 and 210 are committed.
- Cause: src/coordinator/transaction/distributed_transaction.h:31 and session/views/session_functions.cc:29 call
  SetWhole(false) without confirming the snapshot. The locks have read the newest versions; the later requests lack
  locks_first, so src/datanode/request_access.cc:46-56 reads the same locked rows under the old snapshot and reports no
  unlocked read. pg_export_snapshot() calls ExposeId() too.
- Repeats: 3 of 3 runs; control 0 of 2.

Fix: these functions call `TransactionBlock::EndWhole()`, which fails the attempt if its snapshot is unconfirmed. The client has not seen the ID yet,
so the coordinator retries with the rows still locked. That costs a second attempt.

Test: `tests/regressions/transactions/transaction_id_call_splits_snapshot.py`.
