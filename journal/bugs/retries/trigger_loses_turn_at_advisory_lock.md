# An autocommit INSERT never commits beside traffic, if its BEFORE trigger takes a busy advisory lock and then reads a table

Found by a model-run tester, with random whole transactions beside traffic. It is the remainder of [the late lock](whole_transaction_starves_after_late_lock.md).
3f5e11b6 has it too, with deposits that lock outside a trigger.

Without a forced interleaving, the `INSERT` got `40001` after 20 s beside three READ COMMITTED clients that committed 493 deposits.
Eight clients that all ran that `INSERT` at the default level committed 56 times in over 10 s, with waits of up to 9.7 s (one run each, on an overloaded machine).

Cause: a routine whose caller uses a table, and a commit with deferred work, call `MakeInteractive()`. The session still retries the transaction, but
`TransactionLocks::WaitForTables()` reserves the lock only for a whole attempt. So each attempt takes its snapshot, and then queues behind another holder.

Fix: an attempt that began as a whole one reserves the lock. If the session does not retry it, the reservation ends as that of any interactive attempt: at its end, at a rollback to a savepoint, or at a wait for the client.

Test: `tests/regressions/retries/trigger_loses_turn_at_advisory_lock.py`.
