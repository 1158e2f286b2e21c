"""An export that fills the network link of a data primary."""

import time
from concurrent.futures import ThreadPoolExecutor

import psycopg

import storage_support
import support


def run_export(url):
    deadline = time.monotonic() + 20
    with support.connect(url) as connection:
        while time.monotonic() < deadline:
            connection.execute("SELECT * FROM documents")


def check_export(rate_mbit, is_control):
    with storage_support.start_cluster_on_hosts(f"{rate_mbit}mbit") as cluster:
        url = cluster.urls[0]
        connection, bystander = support.connect(url), support.connect(url, autocommit=False)
        connection.execute("CREATE TABLE documents (id int PRIMARY KEY, body text)")
        connection.execute(f"INSERT INTO documents SELECT generate_series(1, {50 * rate_mbit}), repeat('x', 1000)")
        time.sleep(8)
        bystander.execute("INSERT INTO documents VALUES (0, '')")
        if is_control:
            time.sleep(20)
        else:
            with ThreadPoolExecutor(4) as pool:
                list(pool.map(run_export, [url] * 4))
        violations = [line for name in storage_support.DATA_MEMBERS for line in storage_support.find_log_lines(cluster, name, "hands over")]
        try:
            bystander.commit()
        except psycopg.Error as error:
            violations.append(f"an unrelated transaction failed with {error.sqlstate}: {error}")
        return violations
