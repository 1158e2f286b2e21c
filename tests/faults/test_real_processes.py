"""The short version of the fault run, and the recorder against PostgreSQL as a reference."""

import os
import subprocess
from pathlib import Path

import pytest

from support.cluster import BINARY
from support.ports import reserve_ports

DIRECTORY = Path(__file__).parent
PROCESS_FAULTS = [
    "kill:one_per_group", "pause:manager_primary", "pause:coordinator", "restart:every_primary",
    "kill_beyond_limit:all", "saturate:none", "erase_disk:data_primary",
    "restore_old_disk:manager_primary", "tear_log_tail:data_primary",
    "pause:data_host_relays",
]
ISOLATED_FAULTS = [
    "isolate_with_coordinator:manager_primary", "keep_coordinator_on_old_primary:data_primary",
    "drop_inbound:data_primary", "cut_routes_to_managers:data_primary", "cut_power:all",
    "hang_disk:data_primary", "kill_after_2_prepares:coordinator",
    "pause_after_2_decisions:coordinator", "delay_first_snapshot:data_primary",
    "cut_between_zones_with_drop:data_primary",
    "cut_group_from_manager_and_kill_with_reset:data_primary",
]


def run_script(name, *arguments):
    result = subprocess.run([DIRECTORY / name, *map(str, arguments)], text=True, timeout=900,
                            stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
    return result.returncode, result.stdout


def can_isolate_nodes():
    command = ["unshare", "--net", "--mount", "--pid", "--fork", "--mount-proc", "true"]
    return (os.access("/dev/loop-control", os.W_OK)
            and subprocess.run(command, stderr=subprocess.DEVNULL).returncode == 0)


@pytest.mark.parametrize("layout_options, faults", [
    pytest.param(["--no-isolate", "--shared-hosts", 6], PROCESS_FAULTS, id="processes",
                 marks=pytest.mark.xdist_group("process_faults")),
    pytest.param(["--isolate"], ISOLATED_FAULTS, id="networks-and-disks", marks=[
        pytest.mark.xdist_group("isolated_faults"),
        pytest.mark.skipif(not can_isolate_nodes(),
                           reason="namespaces or loop devices are not permitted")]),
])
def test_the_promises_hold_under_faults(tmp_path, layout_options, faults):
    with reserve_ports(10) as port:
        status, output = run_script(
            "run.py", "--output", tmp_path / "run", "--binary", BINARY, "--port", port,
            *layout_options, "--faults", f"^({'|'.join(faults)})$", "--fault-duration", 1,
            "--coordinators", 2, "--accounts", 20_000, "--rate", 300, "--connections", 60,
            "--load-duration", 72, "--pause", 0.05)
    assert status == 0, output
    assert all(f"| {name} " in output for name in faults), output


@pytest.mark.xdist_group("zone_faults")
@pytest.mark.skipif(not can_isolate_nodes(), reason="namespaces or loop devices are not permitted")
def test_writes_resume_after_the_loss_of_a_zone(tmp_path):
    faults = ["crash_zone:primary_zone", "silence_zone:primary_zone"]
    status, output = run_script(
        "run.py", "--output", tmp_path / "run", "--binary", BINARY, "--zones", "--shared-hosts", 6,
        "--faults", "|".join(faults), "--accounts", 20_000, "--rate", 300, "--connections", 60,
        "--load-duration", 25, "--pause", 0.05)
    assert status == 0, output
    assert all(f"| {name} " in output for name in faults), output


@pytest.mark.parametrize("layout_options, faults", [
    pytest.param(["--no-isolate"], ["kill:last_primary", "pause:first_primary",
                                    "kill:manager_primary"],
                 id="processes", marks=pytest.mark.xdist_group("resize_process_faults")),
    pytest.param(["--isolate"], ["isolate:last_primary", "isolate:every_primary"], id="networks",
                 marks=[pytest.mark.xdist_group("resize_network_faults"),
                        pytest.mark.skipif(not can_isolate_nodes(),
                                           reason="namespaces or loop devices are not permitted")]),
])
def test_the_promises_hold_during_resizes(tmp_path, layout_options, faults):
    with reserve_ports(10) as port:
        status, output = run_script(
            "run.py", "--output", tmp_path / "run", "--binary", BINARY, "--port", port, "--resizes",
            *layout_options, "--faults", "|".join(faults), "--fault-duration", 1,
            "--coordinators", 2, "--accounts", 20_000, "--rate", 300, "--connections", 60,
            "--load-duration", 40, "--pause", 0.05)
    assert status == 0, output
    assert all(f"| resize_with_{name} " in output for name in faults), output


@pytest.mark.parametrize("isolation_level, expected_lines", [
    ("REPEATABLE READ", ["check_snapshot_isolation: ok", "check_snapshot_order: ok",
                         "check_reads_match_snapshots: ok", "check_reports: ok"]),
    ("READ COMMITTED", ["check_reads_match_snapshots: FAILED", "check_reports: FAILED"]),
])
def test_postgresql_is_judged_by_its_isolation_level(tmp_path, postgresql_url, isolation_level,
                                                     expected_lines):
    status, output = run_script("record.py", postgresql_url, postgresql_url, "--pause", 0,
                                "--output", tmp_path / "history", "--duration", 4,
                                "--isolation-level", isolation_level)
    assert status == 0, output
    _, output = run_script("check.py", *(tmp_path / "history").iterdir())
    assert all(line in output for line in expected_lines), output
