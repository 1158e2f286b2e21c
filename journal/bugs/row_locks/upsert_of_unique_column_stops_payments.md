# One INSERT ... ON CONFLICT DO UPDATE of a unique column stops all payments to that row with deadlocks

Found by the model-run tests of the area `failover`. Line numbers are those of the tested commit.

- Severity: hang (regression)
- Trigger: plain use
- Promise: G24, Q1, Q6, G18
- Expected: as on 45c4b11, and as with a plain UPDATE, a payment (insert a referencing row, then update the balance) gets no 40P01
from a change of the account's email that is waiting.
- Got: the payment gets 40P01. With 16 paying clients, 400 payments per second fell to 0 or 1, and the upsert still waited after 10 s (2 of 3 runs).
- Cause: c18cb48 predicts the lock mode only in WriteRowOperator. An upsert locks the existing row earlier, always in kNoKeyUpdate
(src/sql/planner/modification_nodes.cc:216 and 233), and keeps that lock while its upgrade to kUpdate waits for the kKeyShare holders.
- Repeats: 3 of 3 runs; control (a plain UPDATE) 0 of 1; 45c4b11 0 of 1.

Fix: before its first lock of the row, an upsert that assigns a referenceable column probes the row, and requests `kUpdate` if the value
will change (`AddKeyChangeLock()`). It costs one more read, and with a global arbiter one more request. If that assignment or the WHERE clause
cannot run on a data node (a volatile call, a subquery), the upsert always requests `kUpdate`, as PostgreSQL does. No other plan locks a row before
`WriteRowOperator`; the test also covers joins, global keys and cascades.

Test: `tests/regressions/row_locks/upsert_of_unique_column_stops_payments.py`.
