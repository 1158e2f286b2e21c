"""The lifetime, CPU time and memory of server processes."""

import contextlib
import os
import signal
import tempfile
from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping
from pathlib import Path

from commands import BenchmarkError


@contextlib.contextmanager
def create_server_directory(prefix: str, parent_directory: Path | None = None) -> Iterator[Path]:
    """Within it, SIGTERM raises KeyboardInterrupt, so that the caller can stop its servers."""
    with contextlib.ExitStack() as cleanup:
        previous_handler = signal.signal(signal.SIGTERM, signal.default_int_handler)
        cleanup.callback(signal.signal, signal.SIGTERM, previous_handler)
        directory = tempfile.TemporaryDirectory(prefix=prefix, dir=parent_directory)
        yield Path(cleanup.enter_context(directory))


def measure_resident_mib(process_ids: Iterable[int]) -> int:
    statuses = (Path(f"/proc/{process_id}/status").read_text() for process_id in process_ids)
    return sum(int(status.partition("VmRSS:")[2].split()[0]) for status in statuses) >> 10


def measure_cpu_seconds(process_ids_by_role: Mapping[str, list[int]]) -> dict[str, float]:
    """Returns each role's user and system time, including descendants that have exited."""
    children = defaultdict(list)
    tick_counts = {}
    for stat_file in Path("/proc").glob("[0-9]*/stat"):
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            # proc(5): after the command name come state and ppid; utime to cstime are 14 to 17.
            fields = stat_file.read_text().rpartition(")")[2].split()
            process_id = int(stat_file.parent.name)
            children[int(fields[1])].append(process_id)
            tick_counts[process_id] = sum(map(int, fields[11:15]))

    def count_ticks(process_id: int) -> int:
        if process_id not in tick_counts:
            raise BenchmarkError(f"process {process_id} has exited")
        return tick_counts[process_id] + sum(map(count_ticks, children[process_id]))

    return {
        role: sum(map(count_ticks, process_ids)) / os.sysconf("SC_CLK_TCK")
        for role, process_ids in process_ids_by_role.items()
    }
