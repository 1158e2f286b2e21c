# `cluster verify` fails on an intact cluster if add-group starts while it runs

Found at 99d0e2c8 by a model-run tester of resizing (promise, plain use). It is no regression: 3f5e11b6 aborted in this case.

Result: the command waits for the end of the resize, exits with 1, and asks for a copy of the current `cluster.toml`, which the host already has. A repetition succeeds.

Cause: the command reads the file once, and `VerifyDatabase()` repeats its attempts with that configuration.

Fix: each attempt reads the file again after the manager has reported that no resize is running. No cost.

Test: `tests/regressions/commands/verify_fails_after_concurrent_add_group.py`.
