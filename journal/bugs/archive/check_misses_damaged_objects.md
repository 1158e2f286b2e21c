# `archive check` prints "The archive is intact" for a base backup that cannot be restored, and omits other damaged objects

Found at 3f5e11b6 by the model-run tests of the area `archive` (wrong, ordinary fault). The test's docstring has the promise, the symptom and the cause.

Fix: the check reads the managers' state, continues after each damaged object or gap, reads overlapping objects, and then plans the restore of every step. So it reads the managers' log twice.

Test: `tests/regressions/archive/check_misses_damaged_objects.py`.
