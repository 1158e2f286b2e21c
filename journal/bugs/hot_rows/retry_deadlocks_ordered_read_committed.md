# A READ COMMITTED transfer gets 40P01 although all clients lock their accounts in ascending order, if a transfer at the default level is retried beside it

Found at 3f5e11b6 by the model-run tests of the area `clients` (promise, plain use). The test's docstring has the promise, the symptom and the cause.

Fix: a row that was reserved after a conflict yields. In a cycle whose victim would be a READ COMMITTED statement with earlier locks, the running retry
releases its reservations, and nobody fails. A whole attempt does so as soon as a probe meets its reservation while it has outstanding requests: it only waits for the row later.
The rows that an attempt has inherited from its predecessor do not yield, because a large `UPDATE` would then never finish.

The pipelined statements of an interactive transaction caused the same `40P01`, in 1 of about 900 transfers beside them. They are now the victim of such a cycle, with `40001`.
With 4 clients of each level on 5 accounts, 0 of 1,327 READ COMMITTED transfers failed, against 15 of 1,490 before.

Cost: the retry can conflict once more, on the row for which it was waiting. It then reserves both. The cycle still lasts until a probe finds it, 10 to 100 ms.

Test: `tests/regressions/hot_rows/retry_deadlocks_ordered_read_committed.py`.
