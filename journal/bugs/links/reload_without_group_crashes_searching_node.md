# A node that is searching for a route around a partition aborts when a reload removes a group, as after cancel-resize or remove-group

Found at 3f5e11b6 by the model-run tests of the area `history` (crash, rare fault). The test's docstring has the promise, the symptom and the cause.

Fix: none yet.

Test: `tests/regressions/links/reload_without_group_crashes_searching_node.py`.
