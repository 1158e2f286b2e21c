# A report on a list of accounts waits for a stopped group that has none of them, if it joins a large replicated table

Found at 3f5e11b6 by the model-run tests of the area `reports` (promise, rare fault). The test's docstring has the promise, the symptom and the cause.

Fix: none yet.

Test: `tests/regressions/queries/parallel_key_list_needs_all_groups.py`.
