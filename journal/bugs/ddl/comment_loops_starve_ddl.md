# Twelve sessions that repeat COMMENT on their own tables make DDL on another table fail with 40001

Found by the model-run tests of the area `views`. Line numbers are those of the tested commit.

- Severity: needless failure
- Trigger: continuous concurrent DDL
- Promise: Q1 (D4 allows 40001 for the later of two concurrent DDL transactions)
- Expected: each statement commits, as in PostgreSQL 15.
- Got: 40001, after the automatic retries.
- Cause: any two concurrent DDL transactions conflict, and a retry has no priority over a shorter transaction.
- Repeats: every run.

Fix: after three conflicts, a retry reserves the catalog once it has its table locks. The reservation is an exclusive lock on `pg_class`, and a whole transaction that would commit DDL meanwhile
fails and is retried. Nobody waits for it without a bound: the request gives up after 0.5 s, and the reservation ends after twice the duration of the previous attempt, at most 10 s.
Interactive transactions and the steps of online builds do not yield, so the reservation causes no `40001` that a client sees at once. It needs no new message.

A reservation before the table locks would let one forgotten writer stop all DDL of the cluster.

Cost: the other sessions' DDL is delayed by the reserving attempt. Not covered: DDL that locks no table, an attempt of which three do not fit in the 20 s of retries, and competitors in interactive transactions.

Test: `tests/regressions/ddl/comment_loops_starve_ddl.py`.
