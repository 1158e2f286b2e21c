# An UPDATE whose actions run through a cycle of composite foreign keys succeeds where PostgreSQL gives 23503

Found by the model-run tests of the area `cascades`. Line numbers are those of the tested commit.

- Severity: wrong
- Trigger: plain use
- Promise: D11, Q1
- Expected: 23503, as in PostgreSQL 15 for each of 41 insertion orders.
- Got: the statement succeeds. Its final rows satisfy all keys.
- Cause: AddOutgoingKey() in src/sql/planner/foreign_keys.cc checks a reference that its own key's cascade has changed only
    at the end of the statement. Seeds 73 and 103 of tests/sql/foreign_key_generator.py show it.
- Repeats: every run.

Fix: a reference that ON UPDATE CASCADE has changed is also checked at its event, if CanLoseCascadedKey() finds an action of the
statement that can change or delete the new parent key first. Here SET NULL clears the tenant of account 14 before the check of
its payment. Other cascades only queue one more row per changed reference, and only if the parent has a foreign key with an
action.

Since then, a statement has [one documented order](../../statement-order.md), and the test accepts each outcome that the manual allows.

Test: `tests/regressions/constraints/cyclic_update_passes_intermediate_check.py`.
