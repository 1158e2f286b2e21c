# An interleaved update whose rows take each other's keys moves a reference twice

Found by the model-run tests of the area `ordering`.

- Severity: wrong, only in a draft of the fix of with_queries/with_query_beside_cascade_runs_whole
- Trigger: plain use
- Promise: Q1
- Expected: each reference follows its row.
- Got: some references follow two changes.
- Cause: large rows divide a batch, and each part fires ON UPDATE CASCADE separately. Beyond work_mem, nothing refuses the chain of keys.

Fix: `MergeChainedCascades()` in src/sql/executor/row_events.cc fires such parts together. It keeps their new keys in memory.

Test: `tests/regressions/constraints/divided_cascade_moves_reference_twice.py`.
