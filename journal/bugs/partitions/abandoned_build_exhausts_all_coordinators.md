# After one CREATE INDEX on a table with 365 partitions, every coordinator blocks its first event loop again and again, also after a restart of the cluster

Found at 3f5e11b6 by the model-run tests of the area `stress` (hang, plain use). The test's docstring has the promise, the symptom and the cause.

Fix: none yet.

Test: `tests/regressions/partitions/abandoned_build_exhausts_all_coordinators.py`.
