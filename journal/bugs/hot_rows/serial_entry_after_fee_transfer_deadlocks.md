# Transfers with two hot accounts that end with an INSERT into a ledger with a bigserial ID deadlock each other, so about 100 commit each second

Found at 3f5e11b6 by the model-run tests of the area `stress` (hang, plain use). The test's docstring has the promise, the symptom and the cause.

Fix: an attempt that would wait while it holds a contended row of a later statement runs again, with its requests in order.
[Lock inversions](../../lock-inversions.md) has the rule, the rejected options and the cost.

Test: `tests/regressions/hot_rows/serial_entry_after_fee_transfer_deadlocks.py`, and `WholeLockOrderTest`.
