# After `cluster down` has exited with 0, the archive lacks the last acknowledged commits, so a planned move by `--latest` loses them

Found at 3f5e11b6 by the model-run tests of the area `archive` (loss, plain use). The test's docstring has the promise, the symptom and the cause.

Fix: after SIGTERM and its handover, each member uploads what it knows to be committed, in any role. `cluster down` sends SIGTERM instead of SIGINT if the configuration has an archive.
That takes about 2 s longer, because the primaries first try a handover, and standbys may repeat up to 2.5 s of uploads.

Test: `tests/regressions/archive/clean_stop_omits_last_commits.py`.
