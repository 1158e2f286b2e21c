# On separate machines, a group cannot be added to used hosts, cancelled before its copy, or stopped by a reload

Found by a model-run test of the operator procedures.

- Severity: needless failure
- Trigger: operator action
- Promise: docs/operations.md, Add or remove groups
- Expected: each documented step succeeds.
- Got: `up --create` and `cancel-resize` exit with 1, and one removed member keeps running.
- Cause: `--create` prepared all nodes of the host, a cancellation needed a started resize, and only a peer stopped a removed member.

Fix: `--first-group` selects the new members, `cancel-resize` removes groups without buckets, and a reload stops a removed member.

Test: `tests/regressions/commands/resize_procedure_fails_on_used_hosts.py`.
