# One INSERT ... ON CONFLICT DO NOTHING with a primary key of just under 32 MiB aborts two members of a group, which then stays down

Found by the model-run tests of the area `storage`. Line numbers are those of the tested commit.

- Severity: crash
- Trigger: plain use
- Promise: L4, L14, P5
- Expected: the row is skipped, or the statement fails with 54000. No node stops.
- Got: the primary aborts with "payload.size() <= kMaxLogEntrySize", and the automatic retry aborts its successor.
- Cause: the statement locks the key without writing it. src/datanode/transaction_table.cc:278-283 logs such a key twice, as a lock and as a lock marker,
so the entry exceeds 64 MiB at src/replication/replicated_log.cc:177. src/datanode/request_access.cc:169 allows 32 MiB for each key.
- Repeats: 2 of 2 runs; control 0 of 2.

Fix: a prepare part can end between a lock and its marker, so no log entry has two copies of a large key.
`TransactionTest.PreparesTheLockOfAKeyOfTheMaximumSize` requires the commit to succeed.
Only keys above 1 MiB are split. Splitting at every full part doubled the round trips with the simulation's parts of a few bytes, so that a
prepare of 206 locks missed its timeout.

Test: `tests/regressions/storage/insert_of_large_key_aborts_members.py`.
