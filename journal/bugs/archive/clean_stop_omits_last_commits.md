# After `cluster down` has exited with 0, the archive lacks the last acknowledged commits, so a planned move by `--latest` loses them

Found at 3f5e11b6 by the model-run tests of the area `archive` (loss, plain use). The test's docstring has the promise, the symptom and the cause.

Fix: none yet.

Test: `tests/regressions/archive/clean_stop_omits_last_commits.py`.
