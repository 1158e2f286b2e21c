# In a group without new writes, a standby with a damaged log and a damaged store downloads checkpoint after checkpoint, and silently discards each

Found at 3f5e11b6 by the model-run tests of the area `durability` (promise, rare fault). The test's docstring has the promise, the symptom and the cause.

Fix: a log's repair no longer moves the base if a peer has the entries. The base can exceed the primary's durable index for other reasons too, so a primary flushes its state before it creates a checkpoint, and a discarded download is logged. Cost: one flush per transfer.

Test: `tests/regressions/storage/store_repair_fails_after_log_repair.py`.
