# A row that one transaction inserts and deletes is not sent, so an outbox table, as Debezium's users write it, silently loses every event

Found at 3f5e11b6 by the model-run tests of the area `feed` (loss, plain use). The test's docstring has the promise, the symptom and the cause.

Fix: from cluster version 5 on, a data node that deletes a row of its own transaction also logs that row, with the deletion of a key that no row can have. The decoder takes a spilled row from its spill. It sends both as an insertion and a deletion, before the updates, and splits an update whose old unique key such a row has used. Each such row costs one more buffered write, its size in the log, and one or two more passes of the decoder.

Test: `tests/regressions/change_feed/outbox_events_are_not_sent.py`, and `transient_and_moved_rows_follow_publish_option.py` beside it.
