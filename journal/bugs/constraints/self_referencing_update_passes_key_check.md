# An UPDATE of all keys of a self-referencing table succeeds where PostgreSQL gives 23503

Found by the model-run tests of the area `queries`. Line numbers are those of the tested commit.

- Severity: wrong
- Trigger: plain use
- Promise: D11, Q1
- Expected: 23503, as in PostgreSQL 15.
- Got: the statement succeeds, and its rows satisfy the key. 8 of 500 random schemas differ from PostgreSQL; one of them is a DELETE.
- Cause: PostgreSQL checks the unchanged reference of a row that its transaction has written, before a later row's action.
- Repeats: 1 of 1 runs; control 0 of 1.

Fix: an update within a cascade reports whether its transaction had written the old row, and such a row's references are checked
as events of the ordered queue ([constraints/foreign_key_events_fire_out_of_order](../constraints/foreign_key_events_fire_out_of_order.md)).

Since then, a statement has [one documented order](../../statement-order.md), and the test accepts each outcome that the manual allows.

Test: `tests/regressions/constraints/self_referencing_update_passes_key_check.py`.
