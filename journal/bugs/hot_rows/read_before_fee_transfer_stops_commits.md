# After 2 s in which transfers with fee accounts begin with a SELECT, almost nothing commits for half a minute, without any fault, timeout or disconnect

Found at 3f5e11b6 by the model-run tests of the area `stress` (hang, plain use). The test's docstring has the promise, the symptom and the cause.

Fix: an attempt that would wait while it holds a contended row of a later statement runs again, with its requests in order.
[Lock inversions](../../lock-inversions.md) has the rule, the rejected options and the cost.

Test: `tests/regressions/hot_rows/read_before_fee_transfer_stops_commits.py`, and `WholeLockOrderTest`.
