# After a member's `host` is edited without raising `generation`, a relay that has not reloaded forwards for the old process, which stays a member

Suspected by a model's reading of the code, and then reproduced.

- Severity: loss
- Trigger: operator action
- Promise: P1, and docs/configuration.md: other nodes "accept only the process that answers there on `port`".
- Expected: the members that have reloaded refuse the old process.
- Got: they acknowledge a commit whose only second copy is on the old machine.
- Cause: StreamLink::CheckPolicy() left the address check of a channel to the relays of its route, which use their own configuration. An open socket also outlived
  the reload until a process answered at the new address.
- Repeats: 2 of 2 runs; control 0 of 1.

Fix: a relay serves only processes whose stated address is the one at which it has checked them, and both ends of a channel compare the stated address with their own
configuration. A socket closes when its peer's configured address changes.

Refusing every process that states another address was rejected: renaming all hosts and reloading would then stop the cluster until every node has restarted.
Such a process keeps its direct links, which `test_running_nodes_are_accepted_under_a_new_name_of_their_host` checks.

Test: `tests/regressions/links/stale_relay_forwards_for_moved_member.py`.
