# When a one-way filter resets a data primary's link, a whole transaction that does not commit returns half a transfer

Found by the model-run tests of the area `commit`. Line numbers are those of the tested commit.

- Severity: wrong
- Trigger: rare fault
- Promise: P2, G1
- Expected: the two SELECT ... FOR UPDATE results add up to 200, or the transaction fails without them.
- Got: 100 and 110, with no error.
- Cause: src/datanode/request.cc:72 keeps locks across a closed link only for a provisional snapshot, not for locks_first.
  ConfirmSnapshot() (src/coordinator/transaction/distributed_transaction.cc:130) assumes that they were held, and moves
  the snapshot before the coordinator has noticed the reset.
- Repeats: 3 of 3 runs; control 0 of 2.

Fix: a primary keeps the locks of a transaction across a closed link if any of its requests had `locks_first` or a provisional snapshot. After the
crash of a coordinator, those locks last until the manager expires its session.

Test: `tests/regressions/transactions/half_open_link_returns_half_a_transfer.py`.
