"""`cluster start coordinator-0` on another host exits with 0, and the transactions of the real coordinator-0 then fail for as long as the copy runs.

Severity: hang
Trigger: operator action
Promise: P5, O3 (`start` is for "one node of this machine")
Expected: the command or the node refuses, or one of the two processes exits. Transactions commit again within 10 s.
Got: 11 s after the start, 10 of 10 transactions that last 0.3 s fail with 40001.
Cause: src/cli/cluster_commands.cc:183 does not check the node's `host`. src/manager/manager_state.cc:48 takes each registration with another
process_incarnation for a restart and ends the other process's sessions; both processes register again, without end.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import time

import operator_support
import support


def reproduce(is_control):
    with operator_support.create_hosts(4) as hosts:
        url = operator_support.install_cluster(hosts, "--hosts host1,host2,host3 --groups 1 --coordinators 1")[0]
        operator_support.run_statements(url, ["CREATE TABLE payments (id int)"])
        if not is_control:
            if hosts[3].run_command("start", "coordinator-0", check=False).returncode == 0:
                return ["start on host4 exited with 0"]
            hosts[3].start_node_process("coordinator-0")
        time.sleep(11)
        outcome_counts = operator_support.count_transaction_outcomes(url, "INSERT INTO payments VALUES (1)")
        return [f"outcomes of 10 transactions, 11 s after the start: {dict(outcome_counts)}"] if outcome_counts["committed"] < 8 else []


support.run_reproduction(reproduce)
