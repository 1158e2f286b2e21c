# On hosts with 100 Mbit/s links, a DDL statement of 15 MB deposes the manager's primary. Needs root

Suspected by a model after a single run, and confirmed by the script.

- Severity: promise
- Trigger: plain use
- Promise: L4, L14
- Expected: the definition is within the limit of 16 MiB, so it commits without an election.
- Got: 11 manager elections in 15 s, and 08007.
- Cause: the manager's log entry is one message, and heartbeats queue behind it. Only a complete message counts as contact.
- Repeats: 1 of 1 runs.

Fix: that of [the wide row](../replication/wide_row_causes_elections_on_slow_network.md).

Test: `tests/regressions/replication/large_ddl_causes_elections_on_slow_network.py`.
