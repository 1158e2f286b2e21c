# The primary returns to member 0 while its store is known to be damaged, which aborts open transactions, and a read there stops the node. Needs root

Found at 3f5e11b6 by the model-run tests of the area `durability` (promise, rare fault). The test's docstring has the promise, the symptom and the cause.

Fix: the preferred member counts as healthy only with an intact store. `AttemptTransfer()` passes over a damaged standby, unless an operator has named it or an urgent handover has no intact one. No cost.

Test: `tests/regressions/storage/primary_returns_to_damaged_member.py`.
