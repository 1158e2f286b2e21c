# A row that one transaction inserts and deletes is not sent, so an outbox table, as Debezium's users write it, silently loses every event

Found at 3f5e11b6 by the model-run tests of the area `feed` (loss, plain use). The test's docstring has the promise, the symptom and the cause.

Fix: none yet.

Test: `tests/regressions/change_feed/outbox_events_are_not_sent.py`.
