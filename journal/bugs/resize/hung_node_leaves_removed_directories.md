# If one unrelated node hangs at the end of a local remove-group, the removed directories stay, and every later add-group fails

Found at 3f5e11b6 by the model-run tests of the area `resize` (promise, ordinary fault). The test's docstring has the promise, the symptom and the cause.

Fix: none yet.

Test: `tests/regressions/resize/hung_node_leaves_removed_directories.py`.
