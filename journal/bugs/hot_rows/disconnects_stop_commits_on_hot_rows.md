# Clients that disconnect during 4% of the transfers with fee accounts stop most commits of all other clients

Found at 3f5e11b6 by the model-run tests of the area `stress` (hang, ordinary fault). The test's docstring has the promise, the symptom and the cause.

Fix: none yet.

Test: `tests/regressions/hot_rows/disconnects_stop_commits_on_hot_rows.py`.
