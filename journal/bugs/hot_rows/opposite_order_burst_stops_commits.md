# One burst of transfers in both directions between hot accounts nearly stops their commits for over 10 s after the last one was sent

Found by a model-run tester of the fixes for hot rows.
1,000 transfers among 3 accounts took 14 and 15 s. On 78f3819f they took 12 and 50 s, but the script passes there, because its baseline in one order deadlocks too. 3f5e11b6 was not run.

Cause: From reading: each cycle stops its rows' queues until a probe finds it, and a request that has waited for 0.4 s probes only every 100 ms.

Fix: none yet.

Test: `tests/regressions/hot_rows/opposite_order_burst_stops_commits.py`.
