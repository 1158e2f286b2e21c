"""When a one-way filter resets a data primary's link, a whole transaction that does not commit returns half a transfer.

Open: see the known issues in README.md.
Severity: wrong
Trigger: rare fault
Promise: P2, G1
Expected: the two SELECT ... FOR UPDATE results add up to 200, or the transaction fails without them.
Got: 100 and 110, with no error.
Cause: src/datanode/request.cc:72 keeps locks across a closed link only for a provisional snapshot, not for locks_first.
  ConfirmSnapshot() (src/coordinator/transaction/distributed_transaction.cc:130) assumes that they were held, and moves
  the snapshot before the coordinator has noticed the reset.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import history_support
import support
from commit_support import create_accounts, format_transfer, open_transaction, run_query_string, start_query_string
from history_support import FOURTH_HOST, HOSTS, run_program, start_multi_host_cluster


def get_namespace_name(host):
    return f"commit-{support.arguments.port}-{host}"


def reject_incoming_packets(receiver, sender):
    run_program("ip", "netns", "exec", get_namespace_name(receiver), "nft", "-f", "-", input_text=f"""
        add table ip faults
        add chain ip faults input {{ type filter hook input priority 0; }}
        add rule ip faults input ip saddr {sender} ip protocol tcp reject with tcp reset\n""")


def reproduce(is_control):
    history_support.get_namespace_name = get_namespace_name
    with start_multi_host_cluster(group_count=2, coordinator_hosts=[HOSTS[0], FOURTH_HOST]) as cluster:
        reader = support.connect(cluster.get_url(FOURTH_HOST))
        source_id, target_id = (ids[0] for ids in create_accounts(reader))
        primary_host = cluster.get_host(cluster.get_nodes(group=0, state="primary")[0]["name"])
        holder = open_transaction(cluster.get_url(HOSTS[0]), f"SELECT 1 FROM accounts WHERE id = {target_id} FOR UPDATE")
        future = start_query_string(reader, f"""
            BEGIN;
            SELECT balance FROM accounts WHERE id = {source_id} FOR UPDATE;
            SELECT balance FROM accounts WHERE id = {target_id} FOR UPDATE;
            ROLLBACK""")
        if not is_control:
            reject_incoming_packets(receiver=FOURTH_HOST, sender=primary_host)
        run_query_string(holder, f"{format_transfer(source_id, target_id)}; COMMIT")
        response = future.result(40)
        print(response)
        if len(response.row_sets) == 2 and response.get_integer(0) + response.get_integer(1) != 200:
            return [f"one transaction read the balances {response.row_sets}, expected a total of 200"]
        return []


support.run_reproduction(reproduce)
