# One burst of transfers in both directions between hot accounts nearly stops their commits for over 10 s after the last one was sent

Found by a model-run tester of the fixes for hot rows.
1,000 transfers among 3 accounts took 14 and 15 s. On 78f3819f they took 12 and 50 s, but the script passes there, because its baseline in one order deadlocks too. 3f5e11b6 was not run.

Cause: the burst has about 750 cycles, one after the other. Each stops its rows' queues until a probe finds it, and a request sends a probe only every 10 ms.

Fix: for 1 s after a probe has found a cycle through a row, a new wait for that row probes at once, and then at intervals from 1 ms on. Other rows keep the delay of 10 ms.
In the simulator the burst takes 6.0 instead of 18.1 s, with as many cycles. On real processes at a load average near 90 it took 4.9 s against 3.3 s in one order, and 18.6 against 4.3 s before.

A second cause failed the script once in CI, with 21.3 s and 322 errors. 90 repetitions on real processes all took 2 to 3 s, also on one core, so it was no slow machine. Of 400 simulated bursts that followed an ordered one, 5 took 10 to 22 s and the median 4.5.
In the slowest, 187 attempts held claims on one row and waited for another, and had used up their 8 revocations. The older waiter was in a cycle with each, a probe ends one cycle, and its probes had backed off to 100 ms.
The backoff now starts again when a probe finds a cycle, which also covers the holders of `FOR SHARE`. The slowest of the 400 then took 4.7 s.

Cost: more probes on those rows, and their claims are revoked earlier. The time still grows with the number of cycles, at about 8 ms each in the simulator, including the commits between them.

Test: `tests/regressions/hot_rows/opposite_order_burst_stops_commits.py`, which can pass without the fix on a busy machine, and
`WholeLockOrderTest.BurstInOppositeOrdersEndsWithinTenSeconds`, which uses simulated time. `CyclesThroughOneWaitEndWithoutBackoff` has the second cause.
