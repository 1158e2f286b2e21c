"""After one lock inversion, a bulk UPDATE or a batch of statements needs a round trip for every few rows, and holds its hot rows over 10 times as long.

Severity: hang
Trigger: plain use
Promise: "Consecutive writes in one query string or pipeline go to the data nodes together, up to 64 at a time" (docs/clients.md), which lists no such exception.
Expected: a wait for two fee accounts at the start of a payout run costs that wait and a short retry.
Got: with a round trip of 2 ms, `UPDATE ... FROM unnest()` of 8,000 keys took 3.8 instead of 0.25 s, an upsert 3.9 instead of 0.3 s, and 4,000 statements 8.9 instead of 1 s.
  Every transfer on the transaction's hot rows waits meanwhile.
Cause: RequestSequencer::CanSend() (src/coordinator/transaction/request_sequencer.cc) applies the sequential LockOrder to every later request of the attempt,
  also to the thousands that one statement sends for rows which nobody else wants. Each waits for the response of the previous one on another group.
Control: no other transaction waits for the later hot rows.
"""

import random
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import links_support
from support import connect, run_reproduction, wait_until

ONE_WAY_DELAY_S = 0.003
COORDINATOR_HOST = links_support.HOSTS[3]
UPDATE = "UPDATE accounts SET balance = balance + 1"
LATER_HOT_ROWS = "id IN (2, 3, 4, 5, 6, 7, 8, 9)"  # Some are on another group than row 1.
CUSTOMER_IDS = ",".join(map(str, random.Random(1).sample(range(100, 20_000), 8000)))
PAYOUT_RUN = f"{UPDATE} WHERE id = 1; {UPDATE} WHERE {LATER_HOT_ROWS}; {UPDATE} FROM unnest('{{{CUSTOMER_IDS}}}'::bigint[]) payout (account_id) WHERE id = account_id"


def count_sent_segments(process_id):
    """Returns the number of TCP segments that the network namespace of process_id has sent."""
    names, values = (line.split() for line in Path(f"/proc/{process_id}/net/snmp").read_text().splitlines() if line.startswith("Tcp:"))
    return int(values[names.index("OutSegs")])


def reproduce(is_control):
    with links_support.start_multi_host_cluster(4, [COORDINATOR_HOST], event_loop_count=1) as cluster, ThreadPoolExecutor() as pool:
        holder, payer, waiter = (connect(cluster.urls[0]) for _ in range(3))
        holder.execute("CREATE TABLE accounts (id bigint PRIMARY KEY, balance bigint)")
        holder.execute("INSERT INTO accounts SELECT generate_series(1, 20000), 0")
        data_nodes = cluster.get_nodes(role="data")
        coordinator_process_id = cluster.get_process_id("coordinator-0")
        links_support.add_network_delay(COORDINATOR_HOST, ONE_WAY_DELAY_S)

        def measure_payout_run(has_waiter):
            """Returns its duration from the release of row 1, and the number of TCP segments that the coordinator sends meanwhile."""
            holder.execute("BEGIN; SELECT FROM accounts WHERE id = 1 FOR UPDATE")
            results = [pool.submit(payer.execute, PAYOUT_RUN)]
            if not wait_until(lambda: any(links_support.get_metric(node, "data_lock_waits") for node in data_nodes)):
                raise RuntimeError("the payout run does not wait for row 1")
            if has_waiter:
                results.append(pool.submit(waiter.execute, f"SELECT FROM accounts WHERE {LATER_HOT_ROWS} FOR UPDATE"))
            time.sleep(1)
            start_time, initial_segment_count = time.monotonic(), count_sent_segments(coordinator_process_id)
            holder.execute("COMMIT")
            for result in results:
                result.result(300)
            return time.monotonic() - start_time, count_sent_segments(coordinator_process_id) - initial_segment_count

        baseline_duration_s, baseline_segment_count = measure_payout_run(has_waiter=False)
        duration_s, segment_count = measure_payout_run(has_waiter=not is_control)
        summary = f"the payout run took {duration_s:.1f} s and {segment_count} TCP segments, against {baseline_duration_s:.1f} s and {baseline_segment_count} without the waiter"
        print(summary)
        # A busy machine can prolong a run, but does not add round trips.
        return [summary] if duration_s > 4 * baseline_duration_s and segment_count > 2.5 * baseline_segment_count else []


run_reproduction(reproduce)
