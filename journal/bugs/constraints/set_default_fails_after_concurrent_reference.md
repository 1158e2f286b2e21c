# At READ COMMITTED, ON DELETE SET DEFAULT and ON UPDATE SET DEFAULT give 23503 if a reference commits while the statement waits

Found at 3f5e11b6 by the model-run tests of the area `isolation` (promise, rare use). The test's docstring has the promise, the symptom and the cause.

Fix: if an action can keep a reference, because it is `SET DEFAULT` or its table has triggers, a further step searches for the remaining ones under the transaction's snapshot. One that it finds gives 23503, and any other one is a conflict. The step runs only before an error. It precedes the waiting actions: `test_random_foreign_keys` got 40001 while one of them could remove the reference first.

Test: `tests/regressions/constraints/set_default_fails_after_concurrent_reference.py`.
