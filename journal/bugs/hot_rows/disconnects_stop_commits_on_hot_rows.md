# Clients that disconnect during 4% of the transfers with fee accounts stop most commits of all other clients

Found at 3f5e11b6 by the model-run tests of the area `stress` (hang, ordinary fault). The test's docstring has the promise, the symptom and the cause.

Fix: once a whole transaction may have passed a lock on, it needs no further lock or input, so its session lets it commit. A disconnect takes effect after that commit,
as it already did during one, and after at most 10 s. A cancel request or `statement_timeout` waits for at most 1 s. An error of the transaction ends both delays.
`lock_timeout` still aborts it at once, and [so did `pg_terminate_backend()`](terminations_abort_chain_successors.md). This is also the likely cause of the fee load's stop in [failures at peak](../../failures-at-peak.md).

With 1,500 clients and a `lock_timeout` of a tenth of their latency, 8,906 timeouts caused 2,876 retries of others. The rate returned as soon as the timeout was removed.
A `statement_timeout` of half their latency aborted no other transaction, but left only 8% of the rate, probably because most transactions spend their timeout in the queue.

Cost: a transaction whose client has left can commit, as in PostgreSQL, and holds its connection slot until then. A statement can succeed up to 1 s after its timeout.

Test: `tests/regressions/hot_rows/disconnects_stop_commits_on_hot_rows.py`, and the two `AbortNoOtherTransaction` cases of `WholeLockOrderTest`.
