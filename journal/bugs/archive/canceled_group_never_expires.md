# The archived rows of a group whose add-group was canceled never expire

Found at 3f5e11b6 by the model-run tests of the area `archive` (promise, rare use). The test's docstring has the promise, the symptom and the cause.

Fix: the managers list the groups that have objects, and remove those that are neither active, nor in a retained base backup, nor still writing parts. They do so after removing their own manifests.

Test: `tests/regressions/archive/canceled_group_never_expires.py`.
