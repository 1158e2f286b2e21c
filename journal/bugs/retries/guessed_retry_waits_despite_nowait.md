# After a 40001, a transaction with NOWAIT waits for 1 s if it has the first statement of the failed one, which ran no NOWAIT

Found by the model-run tests of the area `remainders`. Line numbers are those of the tested commit.

- Severity: promise
- Trigger: plain use
- Promise: G24 (docs/clients.md: "a transaction with NOWAIT or SKIP LOCKED does not wait")
- Expected: 55P03 at once.
- Got: 55P03 after 1 s, which the transaction's first query spends in the queue of the locked row.
- Cause: TransactionBlock::RecordConflict() (src/coordinator/session/state/transaction_block.cc) omits the reservations only if the
  failed attempt has started a statement with NOWAIT or SKIP LOCKED. The protocol and the kind of portal make no difference.
- Repeats: 3 of 3 runs; control 0 of 2.

Fix: none is possible while a retry on the same connection is promised not to conflict again (G18). Take two clients that have had the same
40001 on row R, and send the same first statement, which reads R, while a third transaction holds R and commits a change within a second. Client A
continues with an UPDATE of R, so G18 needs a snapshot that follows that commit, and the first result must wait for it. Client B continues with NOWAIT,
and expects no wait. The coordinator has received the same bytes from both. It keeps G18, which the releases promise. The statement with NOWAIT itself never waits.

Waiting only for holders that have written R does not help: SELECT FOR UPDATE usually precedes the write. Remembering the session's earlier NOWAIT would
pass the script, which takes the fastest of three runs, but leave the first wait and break G18 afterwards.

Two exceptions to G18 remain, for the same reason:

- If the retry is known to have NOWAIT or SKIP LOCKED in its first request, or on R, it does not wait for a holder of R. If that holder commits
  after the snapshot, snapshot isolation requires the second 40001.
- Another session's NOWAIT or SKIP LOCKED revokes the reservation. The guessed retry may never lock R. Waiting for it breaks NOWAIT, and
  refusing or skipping R is then a wrong answer.

Test: `tests/regressions/retries/guessed_retry_waits_despite_nowait.py`.
