# A node that is searching for a route around a partition aborts when a reload removes a group, as after cancel-resize or remove-group

Found at 3f5e11b6 by the model-run tests of the area `history` (crash, rare fault). The test's docstring has the promise, the symptom and the cause.

Fix: every lookup of a host's nodes in `Topology` accepts a removed node, and a search replaces a fallback forwarder that has been removed. No cost.

Test: `tests/regressions/links/reload_without_group_crashes_searching_node.py`.
