"""`cluster down` exits with 0 in the switched phase of `remove-group`, although `--latest` refuses that point.

Severity: loss
Trigger: operator action. The leaving group is stopped, with SIGTERM, in the drain before the switch.
Promise: continuous-backup.md: "Once `cluster down` has exited with 0 on every host, `--latest` has every acknowledged commit."
Expected: `cluster down` exits with 1, or `--latest` has every row.
Got: it exits with 0 and prints nothing. The restore fails with "a resize to 1 groups has switched the buckets".
Cause: CheckLogEndIsRestorable() calls HasCurrentBaseBackup() without the map's version. The last base backup has the groups of
    cluster.toml, so the command plans no restore.
Control: the leaving group is started again, and the resize ends, before `cluster down`.
"""

import re
import signal
import time

import archive_support
import operator_support
import resize_support
import support

ROW_COUNT = 1000
MAX_ATTEMPT_COUNT = 5


def run_attempt(is_control):
    """Returns the violations, or None if the group was not stopped within the switched phase."""
    with archive_support.start_archived_cluster(group_count=2, drain_timeout_ms=8000) as (source, location):
        operator_support.run_statements(
            source.urls[0], ["CREATE TABLE entries (id int PRIMARY KEY)", f"INSERT INTO entries SELECT generate_series(1, {ROW_COUNT})"])
        members = source.get_nodes(role="data", group=1)
        with resize_support.run_in_background(source, "remove-group", "--drain-ms", 1000):
            while not re.search(r"about \d+ rows$|switched|on 1 groups", resize_support.get_progress(source)):
                time.sleep(0.01)
            time.sleep(0.5)  # The group reports during the drain, so the switch takes place without it.
            for node in members:
                source.send_signal(node, signal.SIGTERM)
        assert support.wait_until(lambda: len(source.get_nodes(group=1, state="down")) == len(members)), "a member has not stopped"
        if not support.wait_until(lambda: "waits for the last commits" in resize_support.get_progress(source), 5):
            return None
        acknowledged_ids = [-index for index in range(1, 9) if operator_support.fetch_outcome(
            source.urls[0], f"SET statement_timeout = 500; INSERT INTO entries VALUES ({-index})") == []]
        if is_control:
            source.run_command("up")
            source.run_command("resize", "--groups", 1)
        if source.run_command("down", check=False).returncode != 0:
            return []
        try:
            with archive_support.start_restored_cluster(location, "--latest") as restored:
                row_count = support.fetch_value(support.connect(restored.urls[0]), "SELECT count(*) FROM entries")
        except RuntimeError as error:
            return [f"cluster down exited with 0, but {error}"]
    expected_count = ROW_COUNT + len(acknowledged_ids)
    return [] if row_count >= expected_count else [f"the restored table has {row_count} rows; expected {expected_count}"]


def reproduce(is_control):
    for _ in range(MAX_ATTEMPT_COUNT):
        if (violations := run_attempt(is_control)) is not None:
            return violations
    raise RuntimeError(f"{MAX_ATTEMPT_COUNT} attempts have missed the switched phase")


support.run_reproduction(reproduce)
