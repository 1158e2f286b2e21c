"""`cluster verify` fails on an intact cluster if add-group starts while it runs, and asks for a file that is already current.

Severity: promise
Trigger: plain use
Promise: docs/verification.md: "During a resize, the command waits up to `--timeout` seconds for its end, and then checks the current database from the start."
Expected: the command checks both groups after the resize, and exits with 0.
Got: it exits with 1 and "cluster.toml has 1 groups, but 2 have buckets: copy the current file to this host", although that file has 2 groups.
Cause: the command reads cluster.toml once, and VerifyDatabase() (src/verify/verify.cc) repeats its attempts with that Config.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import signal
import subprocess
from pathlib import Path

import resize_support
import support

TIMEOUT_S = 120


def has_socket(pid):
    try:
        return any(str(path.readlink()).startswith("socket:") for path in Path(f"/proc/{pid}/fd").iterdir() if int(path.name) > 2)
    except OSError:
        return False


def reproduce(is_control):
    with support.start_cluster(1, 1, 1) as cluster:
        with support.connect(cluster.urls[0]) as connection:
            connection.execute("CREATE TABLE accounts (id int PRIMARY KEY); INSERT INTO accounts SELECT generate_series(1, 100)")
        # The paused coordinator delays the command after it has read cluster.toml, and before it has a snapshot.
        coordinator = cluster.get_nodes(role="coordinator")[0]
        cluster.send_signal(coordinator, signal.SIGSTOP)
        with resize_support.run_in_background(cluster, "verify") as verification:
            support.wait_until(lambda: has_socket(verification.pid))
            verification.send_signal(signal.SIGSTOP)
            cluster.send_signal(coordinator, signal.SIGCONT)
            if not is_control and (result := cluster.run_command("add-group", check=False)).returncode != 0:
                return [f"add-group has failed: {result.stderr.strip()}"]
            verification.send_signal(signal.SIGCONT)
            try:
                return [] if verification.wait(TIMEOUT_S) == 0 else [f"verify has failed: {verification.stderr.read().strip()}"]
            except subprocess.TimeoutExpired:
                return [f"verify has not ended after {TIMEOUT_S} s"]


support.run_reproduction(reproduce)
