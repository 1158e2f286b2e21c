# If one unrelated node hangs at the end of a local remove-group, the removed directories stay, and every later add-group fails

Found at 3f5e11b6 by the model-run tests of the area `resize` (promise, ordinary fault). The test's docstring has the promise, the symptom and the cause.

Fix: the command deletes the directories before the reload. No cost. A command that is killed during the deletion still leaves the rest to the operator.

Test: `tests/regressions/resize/hung_node_leaves_removed_directories.py`.
