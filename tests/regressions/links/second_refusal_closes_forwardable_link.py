"""A one-way filter that resets connections aborts open transactions, although a third host reaches both sides. Needs root.

Severity: promise
Trigger: ordinary fault. The coordinator's host rejects the packets of the data primary's host with
  TCP resets, and the two relays of the latter report that at different times. The script forces the
  order by pausing the first relay, a standby manager. With --control, it resumes before the filter.
Promise: G8 (docs/guarantees.md: "Its open transactions continue")
Expected: the links move to the third host, and the transactions commit.
Got: COMMIT fails with 40001 "lost the transaction's state on group 0", and the group keeps its primary.
Cause: from reading. Only the acceptor sees the reset. Its probe through the forwarder is answered,
  which ends its refusal timer, but Channel::HandleOpened() (src/routing/channel.cc) leaves that probe
  in probes_. The late failure of the other relay leads to a second direct probe, whose refusal
  starts the timer again. StartProbe() skips the routes that have a probe, so no answer ends the
  timer. It closes the channel after 0.3 s, and the connector needs 0.5 s to notice the stall.
Repeats: 4 of 4 runs on 5a984fe; control 0 of 2; 45c4b11 1 of 1. Twice also with no relay paused at the filter's start.
"""

import signal
import time

import links_support
import support
from commit_support import create_accounts, open_transaction, run_query_string
from links_support import HOSTS

PRIMARY_HOST, COORDINATOR_HOST, THIRD_HOST = HOSTS[:3]
RESUME_DELAYS_S = (0.1, 0.2, 0.15, 0.3, 0.1)


def reproduce(is_control):
    manager_hosts = [THIRD_HOST, PRIMARY_HOST, COORDINATOR_HOST]
    with links_support.start_multi_host_cluster(1, HOSTS[:3], manager_hosts=manager_hosts) as cluster:
        url = cluster.urls[HOSTS.index(COORDINATOR_HOST)]
        create_accounts(support.connect(url), group_count=1)
        [first_relay] = cluster.get_nodes(name="manager-1")
        for resume_delay_s in RESUME_DELAYS_S:
            election_count = len(links_support.find_log_lines(cluster, "is the primary of term"))
            connections = [open_transaction(url, f"UPDATE accounts SET balance = 1 WHERE id = {account_id}")
                           for account_id in range(1, 5)]
            cluster.send_signal(first_relay, signal.SIGSTOP)
            time.sleep(1.5)  # The links move to the second relays.
            if is_control:
                cluster.send_signal(first_relay, signal.SIGCONT)
                time.sleep(3)
            links_support.add_filter_rule(COORDINATOR_HOST, f"ip saddr {PRIMARY_HOST} meta l4proto tcp reject with tcp reset")
            time.sleep(resume_delay_s)
            cluster.send_signal(first_relay, signal.SIGCONT)
            time.sleep(2)
            messages = [run_query_string(connection, "COMMIT").message for connection in connections]
            if any(messages) and len(links_support.find_log_lines(cluster, "is the primary of term")) == election_count:
                return [f"COMMIT failed without an election: {message}" for message in messages if message]
            links_support.run_on_host(COORDINATOR_HOST, "nft", "delete", "table", "ip", "faults")
            time.sleep(4)
        return []


support.run_reproduction(reproduce)
