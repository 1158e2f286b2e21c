# `cluster wait --all` succeeds while a standby is cut off from its peers, so the documented rolling restart stops the group. Needs root

Found by a model-run study of failures on 85d957d2.

- Severity: hang
- Trigger: operator action
- Promise: P5, and docs/operations.md, "Restart or upgrade", where this command is the check before the next host.
- Expected: `wait --all` fails, the standby's /ready answers 503, and `cluster stop` refuses the other members.
- Got: all three succeed, and the group then commits nothing.
- Cause: a member that had not restarted was ready even without a primary.

Fix: each member reports its view of its group, and the commands use the primary's ([decision](../../partial-failures.md)).

Test: `tests/regressions/commands/wait_all_accepts_isolated_standby.py`.
