# A notification that has arrived during a transaction is delivered although that transaction has run UNLISTEN

Seen once at 3f5e11b6 by the model-run tests of the area `feed` (wrong, rare use). The session's queue was filtered only when a notification arrived.

Fix: a commit with `LISTEN`, `UNLISTEN` or `NOTIFY` filters the queue by the remaining channels.

Test: `tests/regressions/notifications/unlisten_keeps_queued_notifications.py`.
