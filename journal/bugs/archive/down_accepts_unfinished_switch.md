# `cluster down` accepts an unfinished switch of `remove-group`

Found by a model-run tester, by reading `CheckLogEndIsRestorable()`. The test's docstring has the promise and the symptom.

Result: the command exits with 0, but `--latest` fails, and no target has the commits that the remaining group has accepted since the switch.
The data directories still have them. It needs a leaving group that stops cleanly between its last report and its seal.

Cause: the check after the stop plans no restore if the last base backup has the groups of `cluster.toml`, and no other group has an archive.
During a removal, that holds until the command edits the file.

Fix: the check plans the restore if a resize was in progress before the stop. That needs an answer of the manager primary; without one, the case remains.

Test: `tests/regressions/archive/down_accepts_unfinished_switch.py`.
