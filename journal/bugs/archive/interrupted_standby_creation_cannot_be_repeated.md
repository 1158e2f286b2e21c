# The creation of a local standby cannot be repeated after an interruption between its two writes of cluster.toml

Found by a model-run tester, which killed `archive restore` at each of its first 14 renames (promise, rare fault). The test's docstring has the promise, the symptom and the cause.

Result: each repetition fails until the operator deletes the directory, or adds `archive_location` to its `cluster.toml`.

Fix: `cluster.toml` is written once, with the archive's settings. No cost.

Test: `tests/regressions/archive/interrupted_standby_creation_cannot_be_repeated.py`.
