# A demoted superuser keeps its functions in an open transaction

Found by a model-run tester, on 3f5e11b6. After `NOSUPERUSER`, the transaction still terminated sessions and read password verifiers.

Cause: each function and view tested only the snapshot's roles.

Fix: they all call `IsCurrentSuperuser()`, which also tests the latest roles. Cost: one round trip to the manager for each such call in an interactive
transaction.

Test: `tests/regressions/security/demoted_superuser_keeps_functions.py`.
