# If a policy calls a function, an UPDATE that assigns a unique column its own value blocks foreign key checks, so two writers of one parent deadlock

Found by a model-run tester of the fixes for policies, in a comparison with PostgreSQL 15. It is a regression of 6adf26dc, so 3f5e11b6 does not have it. The test's docstring has the promise, the symptom and the cause.

Fix: without a `BEFORE` trigger, such an update computes its new values first. It locks in the mode `kUpdate` only the rows whose key differs (`AddChangedKeyLock()`), and then all rows in the mode `kNoKeyUpdate`.
The weaker lock alone would be upgraded by a real change of the key, and would block the updates of the transactions for which it waits.

Cost: one more round trip for each batch that changes a key.

Test: `tests/regressions/row_locks/policy_function_makes_update_deadlock.py`.
