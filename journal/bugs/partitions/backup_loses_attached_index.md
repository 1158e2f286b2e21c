# A backup does not keep which of two equal indexes of a partition ALTER INDEX ... ATTACH has attached

Suspected by a model-labelled review, and confirmed by a model-run test. The test's docstring has the promise, the symptom and the cause.

Fix: the two indexes also exchange their positions. No cost. PostgreSQL refuses an ATTACH that replaces an attached index. Snapshard accepts it, because it attaches an equal index
before a dump or a user has named one.

Test: `tests/regressions/partitions/backup_loses_attached_index.py`.
