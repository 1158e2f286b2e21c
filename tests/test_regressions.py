"""Runs each script of tests/regressions. See the README there."""

import contextlib
import os
import re
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import pytest

from support.cluster import BINARY
from support.ports import reserve_ports
from support.releases import get_released_binary

ROOT_DIRECTORY = Path(__file__).parent.parent
SCRIPT_DIRECTORY = ROOT_DIRECTORY / "tests/regressions"
PORT_COUNT = 200
TIMEOUT_S = 600
MAX_RESIDENT_BYTES = 8 * 2**30
MIN_MACHINE_BYTES_FOR_LARGE_SCRIPTS = 12 * 2**30
LARGE_MEMORY_PATTERN = "exhaust|sql_prepare|large_catalog|system_table_scan|prepared_locks"
SKIPPED_EXIT_STATUS = 77


def list_scripts():
    for path in sorted(SCRIPT_DIRECTORY.glob("*/*.py")):
        name = f"{path.parent.name}/{path.stem}"
        group = "large-memory" if re.search(LARGE_MEMORY_PATTERN, path.stem) else name
        yield pytest.param(path, id=name, marks=pytest.mark.xdist_group(group))


def is_open(path):
    return bool(re.search("^Open:", path.read_text(), re.MULTILINE))


def get_resident_bytes_by_pid(environment_entry):
    """Covers the processes that inherited environment_entry, which includes detached nodes."""
    resident_bytes = {}
    for directory in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):  # The process has exited, or belongs to another user.
            if environment_entry in (directory / "environ").read_bytes().split(b"\0"):
                _, resident_pages, shared_pages, *_ = (directory / "statm").read_text().split()
                private_pages = int(resident_pages) - int(shared_pages)
                resident_bytes[int(directory.name)] = private_pages * os.sysconf("SC_PAGE_SIZE")
    return resident_bytes


def run_script(path):
    """Returns the exit status and the output, and ends every process that the script started."""
    options = []
    if path.stem == "upgrade_of_large_catalog_aborts_manager":
        pytest.skip("f82de28 itself aborts in the setup if its manager fails over")
    if re.search("start_released_cluster|released_binary", path.read_text()):
        options = ["--released-binary", get_released_binary("f82de28")]
    with (reserve_ports(PORT_COUNT) as port, tempfile.TemporaryFile() as output,
          tempfile.TemporaryDirectory(dir="/dev/shm", ignore_cleanup_errors=True) as directory):
        environment_entry = f"SNAPSHARD_TEST_DIRECTORY={directory}".encode()
        process = subprocess.Popen(
            [sys.executable, "-B", path, "--binary", BINARY, "--port", str(port),
             "--parent-directory", directory, *options],
            env={**os.environ, "SNAPSHARD_TEST_DIRECTORY": directory,
                 "PYTHONPATH": SCRIPT_DIRECTORY},
            stdin=subprocess.DEVNULL, stdout=output, stderr=output)
        deadline = time.monotonic() + TIMEOUT_S
        try:
            while process.poll() is None:
                assert time.monotonic() < deadline, f"{path.name} has run for {TIMEOUT_S} s"
                resident_bytes = sum(get_resident_bytes_by_pid(environment_entry).values())
                assert resident_bytes < MAX_RESIDENT_BYTES, f"{path.name} exceeds its memory limit"
                with contextlib.suppress(subprocess.TimeoutExpired):
                    process.wait(0.5)
        finally:
            for pid in get_resident_bytes_by_pid(environment_entry):
                with contextlib.suppress(ProcessLookupError):
                    os.kill(pid, signal.SIGKILL)
            process.wait()
            output.seek(0)
            text = output.read().decode(errors="replace")
            print(text[-20_000:])
        return process.returncode, text


@pytest.mark.regression
@pytest.mark.parametrize("path", list_scripts())
def test_the_bug_does_not_show(path):
    machine_bytes = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE")
    is_large = re.search(LARGE_MEMORY_PATTERN, path.stem)
    if is_large and machine_bytes < MIN_MACHINE_BYTES_FOR_LARGE_SCRIPTS:
        pytest.skip("the script needs a machine with 12 GiB of memory")
    exit_status, output = run_script(path)
    if exit_status == SKIPPED_EXIT_STATUS:
        pytest.skip(output)
    # Python also exits with 1 after an exception during an import.
    violation = re.search("^VIOLATION: (.*)", output, re.MULTILINE)
    if is_open(path) and exit_status == 1 and violation:
        pytest.xfail(violation[1])
    assert exit_status == 0


def test_the_known_issues_are_the_open_bugs():
    known_issues = (ROOT_DIRECTORY / "docs/known-issues.md").read_text()
    open_names = [script.id for script in list_scripts() if is_open(*script.values)]
    assert sorted(re.findall(r"journal/bugs/([\w/]+)\.md", known_issues)) == sorted(open_names)
