# Equal notifications of a transaction count toward its limit of 16 MiB

Found by a model-run tester of d0d242a9, from reading.

Symptom: a write of 250,000 rows fails with 54000 if a row trigger calls `pg_notify()` with a constant payload. PostgreSQL commits it, and sends one notification.

Cause: `ChannelCommands::Add()` stores and counts every duplicate. They are removed only after the commit.

Fix: `Add()` ignores a duplicate, and the rollback to a savepoint forgets the notifications that it discards.

Cost: the index for that, about 50 uncharged bytes for each notification, now lasts for the transaction instead of its commit.

Test: `tests/regressions/notifications/duplicate_notifications_exceed_limit.py`.
