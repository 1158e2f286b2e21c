"""If a primary's table files hang while one standby is down, the group stops although two members can write their logs.

Severity: hang
Trigger: rare fault
Promise: P5, G4
Expected: the primary hands over and continues as a standby, so the statement finishes on its successor.
Got: the statement still waits after 25 s.
Cause: ~Primary() joined its read threads on the event loop, so the demoted member neither voted nor acknowledged an entry.
  For that reason, a hung scan caused no handover at all while a standby was down.
"""

import time

import storage_support
import support

TEST_CASES = [("UPDATE accounts SET balance = 2 WHERE id = 70000 RETURNING balance", (2,)),
              ("SELECT sum(balance) FROM accounts", (100_000,))]


def check_statement(statement, expected_row, is_control):
    with storage_support.preload_fault_library() as faults, support.start_cluster(group_count=1, coordinator_count=1, store_flush_mb=1) as cluster:
        url = cluster.urls[0]
        with support.connect(url) as connection:
            connection.execute("CREATE TABLE accounts (id int PRIMARY KEY, balance int, note text)")
            connection.execute("INSERT INTO accounts SELECT generate_series(1, 100000), 1, repeat('x', 200)")
        time.sleep(2)
        cluster.apply_settings()  # The restart empties the caches.
        cluster.run_command("wait", "--all")
        cluster.run_command("switchover", "data-0-0")
        storage_support.run_with_retries(url, "SELECT sum(balance) FROM accounts WHERE id < 10000")  # Caches the first rows.
        storage_support.kill_node(cluster, "data-0-2")
        if not is_control:
            faults.set_rule("data-0-0", "read", "*.sst", delay_s=3600)
        row = storage_support.run_with_retries(url, statement, timeout_s=25)
        if row != expected_row:
            return [f"{statement} gave {row!r}, expected {expected_row}"]
        # The abandoned read ends after the demotion, and the member must still be able to serve.
        faults.remove_rule("data-0-0")
        time.sleep(1)
        cluster.run_command("switchover", "data-0-0")
        row = storage_support.run_with_retries(url, statement)
        return [] if row == expected_row else [f"after the switchover, {statement} gave {row!r}, expected {expected_row}"]


def reproduce(is_control):
    return [violation for test_case in TEST_CASES for violation in check_statement(*test_case, is_control)]


support.run_reproduction(reproduce)
