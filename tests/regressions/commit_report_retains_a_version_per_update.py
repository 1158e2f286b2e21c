"""While one report is open, a data node keeps one history record per update of an indexed column, without a bound.

Open: see the known issues in README.md.
Severity: promise
Trigger: plain use
Promise: L21, B4
Expected: about one extra version per row and index entry; the script allows 10 per row.
Got: several hundred versions per row after 500 updates of each, long after the last update.
Cause: src/storage/row_store.cc:301 stores a deletion marker for every key that is deleted after a pinned snapshot, also
  for non-unique index entries that were inserted after it and for a READ ONLY report, which cannot need the marker.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import re
import time
import urllib.request

import support

ROW_COUNT = 2000
UPDATE_COUNT = 500


def get_retained_version_count(cluster):
    address = cluster.get_nodes(role="data", state="primary")[0]["metrics_address"]
    metrics = urllib.request.build_opener(urllib.request.ProxyHandler({})).open(f"http://{address}/metrics").read().decode()
    return int(float(re.search(r"^snapshard_data_retained_versions (\S+)", metrics, re.MULTILINE)[1]))


def reproduce(is_control):
    with support.start_cluster(group_count=1) as cluster:
        writer, report = (support.connect(url) for url in cluster.urls)
        writer.execute("CREATE TABLE accounts (id int PRIMARY KEY, balance bigint); CREATE INDEX ON accounts (balance)")
        writer.execute(f"INSERT INTO accounts SELECT id, 0 FROM generate_series(1, {ROW_COUNT}) id")
        if not is_control:
            report.execute("BEGIN READ ONLY; SELECT sum(balance) FROM accounts")
        for _ in range(UPDATE_COUNT):
            writer.execute("UPDATE accounts SET balance = balance + 1")
        time.sleep(8)
        if support.wait_until(lambda: get_retained_version_count(cluster) <= 10 * ROW_COUNT, timeout_s=10):
            return []
        return [f"{get_retained_version_count(cluster)} versions are retained for {ROW_COUNT} rows, 18 s after the last update"]


support.run_reproduction(reproduce)
