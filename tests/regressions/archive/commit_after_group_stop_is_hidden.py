"""If a new manager primary commits a transaction after its groups have stopped, `--latest` silently lacks that acknowledged commit.

Severity: loss
Trigger: ordinary fault; rarely plain use, as `cluster down` on one host after another while clients write
Promise: continuous-backup.md: "Once `cluster down` has exited with 0 on every host, `--latest` has every acknowledged commit."
Expected: the restored table has the 10 acknowledged rows, or `cluster down` exits with 1.
Got: `cluster down` exits with 0, `archive check` finds no defect, and the table is empty.
Cause: the groups have prepared and archived the writes, but stop before the election, so they never log the new HistoryId.
    LogReader::ConfirmHistoryFrom() fails, and the plan ends before the commit.
Control: the paused manager primary resumes before an election, so the commit has the earlier HistoryId.
"""

import signal
import time
from concurrent.futures import ThreadPoolExecutor, wait

import archive_support
import operator_support
import support


def reproduce(is_control):
    with archive_support.start_archived_cluster(group_count=2) as (cluster, location), ThreadPoolExecutor() as executor:
        connection = support.connect(cluster.urls[0])
        connection.execute("CREATE TABLE entries (id int PRIMARY KEY)")
        time.sleep(2.5)
        primary = cluster.get_nodes(role="manager", state="primary")[0]
        data_nodes = cluster.get_nodes(role="data")
        connection.execute("BEGIN")
        connection.execute("INSERT INTO entries SELECT generate_series(1, 10)")
        cluster.send_signal(primary, signal.SIGSTOP)
        commit = executor.submit(connection.execute, "COMMIT")
        time.sleep(0.1)
        for node in data_nodes:
            cluster.send_signal(node, signal.SIGTERM)
        time.sleep(0.4)
        if is_control:
            cluster.send_signal(primary, signal.SIGCONT)
        is_acknowledged = bool(wait([commit], timeout=20).done) and commit.exception() is None
        cluster.send_signal(primary, signal.SIGCONT)
        result = cluster.run_command("down", check=False)
        if not is_acknowledged:
            print("inconclusive: the groups stopped before they had prepared the transaction")
            return []
        if result.returncode != 0:
            return []
        with archive_support.start_restored_cluster(location, "--latest") as restored:
            actual = operator_support.fetch_outcome(restored.urls[0], "SELECT count(*) FROM entries")
        return [] if actual == [(10,)] else [f"count(*) of the restored table is {actual}; expected 10"]


support.run_reproduction(reproduce)
