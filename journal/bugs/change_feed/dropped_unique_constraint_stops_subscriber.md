# A transaction that exchanges unique values and drops that constraint stops a subscriber that still has it

Suspected by a model-run tester, and reproduced with a subscriber of PostgreSQL 15 (needless failure, rare use).

Cause: the decoder split an update only for the unique indexes at the commit. If the constraint was dropped first, the write did not log its old key either, even if the transaction added the constraint again.

Fix: the decoder also uses the unique indexes from before the transaction, and a write logs the columns of those that the transaction has dropped. The second half needs cluster version 5.

Cost: those columns in the log, within that transaction.

Test: `tests/regressions/change_feed/dropped_unique_constraint_stops_subscriber.py`.
