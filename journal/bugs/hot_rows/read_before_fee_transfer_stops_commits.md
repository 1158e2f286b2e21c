# After 2 s in which transfers with fee accounts begin with a SELECT, almost nothing commits for half a minute, without any fault, timeout or disconnect

Found at 3f5e11b6 by the model-run tests of the area `stress` (hang, plain use). The test's docstring has the promise, the symptom and the cause.

Fix: an attempt that would wait while it holds a contended row of a later statement runs again, with its requests in order.
[Lock inversions](../../lock-inversions.md) has the rule, the rejected options and the cost.

Test: `tests/regressions/hot_rows/read_before_fee_transfer_stops_commits.py`, and `WholeLockOrderTest`.

## Its failures on a starved machine

The script [once failed](../../changed-fault-tests.md) with 3,382 dependent aborts in its last phase. The same load with all nodes on one shared core, at a nice value of 15,
had dependent aborts after the backlog in 7 of 9 model-run trials, 569 to 2,599 each. Their logs show no election. In the five of them with a build that logs each abort, the first errors were those of deferred commits.

Cause: `kPredecessorTimeout` (src/coordinator/transaction/manager_proxy.cc). The chains of 2,500 clients then take over 1 s to drain, although commits arrive in every 200 ms.
A commit that the manager has deferred for 1 s aborts itself, because that wait cannot be cancelled, and its dependents abort with it. All of them run again, and no client gets an error from that.
A build with a timeout of 60 s had no dependent abort after the backlog in 6 trials, and no longer phases. So the timeout hides no cycle.

The timeout is unchanged. A longer one would delay `statement_timeout` and cancel requests behind a chain that is really stuck, and a coordinator cannot tell the two apart.
Making that wait cancellable would allow a longer one. In three of the 9 trials, clients also got errors after a backlog of 19 to 25 s, probably from the 20 s limit of retries.
