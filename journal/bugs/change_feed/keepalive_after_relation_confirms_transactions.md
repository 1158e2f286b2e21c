# A keepalive after a Relation message makes psycopg2 confirm transactions

Found by a model-run tester: a consumer that never confirmed anything got only 20 of 275 small random transactions after it reconnected. The test's docstring has the promise, the symptom and the cause.
It came with the fix of [large_transaction_times_out_busy_subscriber](large_transaction_times_out_busy_subscriber.md): d0d242a9 has it, and 3f5e11b6 and PostgreSQL 15 pass the test.
Newer versions of pgjdbc have the same rule in `processKeepAliveMessage()`, which was read and not run.

Fix: a keepalive waits for the next message with a position. The decoder writes a change and its Relation and Type messages into one output, so no other keepalive can separate them. It costs nothing.

Test: `tests/regressions/change_feed/keepalive_after_relation_confirms_transactions.py`.
