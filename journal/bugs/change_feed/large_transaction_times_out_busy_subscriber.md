# A large transaction has no keepalives while its consumer is busy, so a consumer that needs over wal_sender_timeout for it is disconnected each time, and never gets past it

Found at 3f5e11b6 by the model-run tests of the area `feed` (hang, plain use). The test's docstring has the promise, the symptom and the cause.

Fix: a keepalive that asks for a reply follows each 64 KiB of changes. An interval of time would not do, because the sockets can hold more than a consumer applies within the timeout. It costs 23 bytes and one reply each time.

Test: `tests/regressions/change_feed/large_transaction_times_out_busy_subscriber.py`.
