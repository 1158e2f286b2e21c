# A whole transaction whose last statement fails returns a credit without its debit from two locked reads

Found by the model-run tests of the area `commit`. Line numbers are those of the tested commit.

- Severity: wrong
- Trigger: plain use
- Promise: P2, G19
- Expected: the two SELECT ... FOR UPDATE results that precede the error 23505 add up to 200.
- Got: 100 and 110.
- Cause: src/coordinator/transaction/contended_requests.cc:40 resumes the paused groups with kWithoutPrepare once a request
  has failed, and src/datanode/request.cc:133 then releases the first group's locks before the second group has read its
  row. ConfirmSnapshot() still assumes that all locks are held. request.cc:234 releases locks early in the same way.
- Repeats: 3 of 3 runs; control 0 of 2.

Fix: `ChooseLockRelease()` allows no early release until the transaction has all its other locks, including those of requests that wait for a link. A
failing transaction thus holds all but its last contended row until its abort.

Test: `tests/regressions/transactions/failed_whole_transaction_returns_half_a_transfer.py`.
