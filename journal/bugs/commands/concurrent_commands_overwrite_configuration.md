# Concurrent membership commands overwrite each other's changes of cluster.toml

Suspected by a model, and reproduced on 7fa759d.

- Severity: promise
- Trigger: operator action (--control runs the commands one after another)
- Promise: O13
- Expected: each command exits with 0, and the file has every change.
- Got: the file lacks the change of a command that exited with 0.
- Cause: each command read, changed and replaced the file without a lock.

Fix: `replace-member`, `add-coordinator` and `remove-coordinator` hold an `flock` on the directory from before they read the file.
It cannot order commands on the copies of different hosts.

Test: `tests/regressions/commands/concurrent_commands_overwrite_configuration.py`.
