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

Fix: none yet.

Test: `tests/regressions/remainders_guessed_retry_waits_despite_nowait.py`.
