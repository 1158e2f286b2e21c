"""The reports of sanitizers, from every process that a test starts directly or indirectly.

Exit statuses do not show them: tests kill nodes, restart them, and expect some commands to fail.
"""

import contextlib
import re
import tempfile
from pathlib import Path

import pytest

# Not reports: AddressSanitizer prints these when a long statement is parsed on its own stack.
STACK_SWITCH_NOTICES = re.compile(
    r"==\d+==WARNING: ASan (doesn't fully support makecontext.*\n"
    r"|is ignoring requested __asan_handle_no_return.*\nFalse positive.*\nFor details.*\n)")


class SanitizerReports:
    def __init__(self, directory):
        self.directory = directory
        self.checked_sizes = {}  # By file. A node can append to its file during several tests.

    def assert_no_new_reports(self):
        reports = []
        for report_file in self.directory.glob("report.*"):
            content = report_file.read_bytes()
            new_text = content[self.checked_sizes.get(report_file, 0):].decode(errors="replace")
            if report := STACK_SWITCH_NOTICES.sub("", new_text):
                reports.append(report)
            self.checked_sizes[report_file] = len(content)
        if reports:
            pytest.fail("\n".join(reports), pytrace=False)


@contextlib.contextmanager
def collect_sanitizer_reports():
    """Yields the SanitizerReports of later child processes, and checks them once more on exit."""
    with tempfile.TemporaryDirectory() as name, pytest.MonkeyPatch.context() as patch:
        directory = Path(name)
        directory.chmod(0o1777)  # One test runs the program as another user.
        for variable in ("ASAN_OPTIONS", "UBSAN_OPTIONS", "TSAN_OPTIONS"):
            patch.setenv(variable, f"log_path={directory}/report", prepend=" ")
        reports = SanitizerReports(directory)
        yield reports
        reports.assert_no_new_reports()
