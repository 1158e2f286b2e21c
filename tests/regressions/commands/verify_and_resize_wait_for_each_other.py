"""`cluster verify` during a resize keeps that resize from ending for its whole --timeout, by default 120 s, and then always fails.

Severity: promise
Trigger: plain use
Promise: O40; verification.md: a member "could not be checked" if "it did not answer for --timeout seconds". operations.md: `cluster verify` runs after a resize's purge.
Expected: the command fails at once, or releases its snapshot and starts again after the resize. Either way the resize ends within seconds.
Got: the resize "waits for the transactions that began before the switch" until the command gives up. That then exits with 1, and prints
    that each member "could not be checked: groups are being added or removed, or have been since the snapshot".
Cause: VerifyDatabase() (src/verify/verify.cc) keeps its snapshot while MemberScanner repeats the refused scans. The refusal is permanent
    for a snapshot from before the switch, and the purge waits for that snapshot.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import contextlib
import time

import resize_support
import support

TIMEOUT_S = 20


def reproduce(is_control):
    with support.start_cluster(1, 1, 1) as cluster, contextlib.ExitStack() as commands:
        support.connect(cluster.urls[0]).execute("CREATE TABLE accounts (id int PRIMARY KEY); INSERT INTO accounts SELECT generate_series(1, 4000)")
        commands.enter_context(resize_support.run_in_background(cluster, "add-group", "--max-rows-per-second", 100))
        resize_support.wait_for_copied_rows(cluster)
        if not is_control:
            verification = commands.enter_context(resize_support.run_in_background(cluster, "verify"))
            time.sleep(2)
        commands.enter_context(resize_support.run_in_background(cluster, "resize", "--groups", 2, "--max-rows-per-second", 100000))
        if support.wait_until(lambda: "The buckets are on 2 groups" in resize_support.get_progress(cluster), TIMEOUT_S):
            return [] if is_control or verification.wait(60) == 0 else [f"verify has failed: {verification.stderr.read()}"]
        return [f"the resize of 4000 rows has not ended after {TIMEOUT_S} s: {resize_support.get_progress(cluster)}"]


support.run_reproduction(reproduce)
