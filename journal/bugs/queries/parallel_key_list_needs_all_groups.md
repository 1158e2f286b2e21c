# A report on a list of accounts waits for a stopped group that has none of them, if it joins a large replicated table

Found at 3f5e11b6 by the model-run tests of the area `reports` (promise, rare fault). The test's docstring has the promise, the symptom and the cause.

Fix: `StageTasks::SelectGroups()` takes the groups of a key list from `PartitionKeyArray()`, and runs a stage without a table on the groups that earlier stages have scanned.

Cost: the later stages of such a query use fewer groups.

Test: `tests/regressions/queries/parallel_key_list_needs_all_groups.py`.
