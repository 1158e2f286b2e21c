# `cluster start coordinator-0` on another host exits with 0, and the transactions of the real coordinator-0 then fail for as long as the copy runs

Found by the model-run tests of the area `operator`. Line numbers are those of the tested commit.

- Severity: hang
- Trigger: operator action
- Promise: P5, O3 (`start` is for "one node of this machine")
- Expected: the command or the node refuses, or one of the two processes exits. Transactions commit again within 10 s.
- Got: 11 s after the start, 10 of 10 transactions that last 0.3 s fail with 40001.
- Cause: src/cli/cluster_commands.cc:183 does not check the node's `host`. src/manager/manager_state.cc:48 takes each registration with another
process_incarnation for a restart and ends the other process's sessions; both processes register again, without end.
- Repeats: 3 of 3 runs; control 0 of 2.

Fix: the same as for `commands/member_on_wrong_host_loses_commits`: peers accept only the process at the configured address.

Test: `tests/regressions/commands/coordinator_on_wrong_host_aborts_transactions.py`.
