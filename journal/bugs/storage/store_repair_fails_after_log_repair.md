# In a group without new writes, a standby with a damaged log and a damaged store downloads checkpoint after checkpoint, and silently discards each

Found at 3f5e11b6 by the model-run tests of the area `durability` (promise, rare fault). The test's docstring has the promise, the symptom and the cause.

Fix: none yet.

Test: `tests/regressions/storage/store_repair_fails_after_log_repair.py`.
