"""Moves the wall clock of nodes with the preloaded library of tests/faults."""

import contextlib
import os
import subprocess
import tempfile
from pathlib import Path

LIBRARY_SOURCE = Path(__file__).resolve().parents[1] / "faults/clock_offset.c"


@contextlib.contextmanager
def preload_clock_library():
    """Yields set_clock_offset(offset_s), with offset_s >= 0, for the processes that start within this context."""
    with tempfile.TemporaryDirectory(prefix="snapshard-clock-") as directory:
        library, offset_file = Path(directory) / "clock_offset.so", Path(directory) / "offset"
        subprocess.run(["cc", "-shared", "-fPIC", "-o", library, LIBRARY_SOURCE], check=True)
        offset_file.touch()
        os.environ.update(LD_PRELOAD=str(library), CLOCK_OFFSET_FILE=str(offset_file), CLOCK_OFFSET_BIAS="0")
        try:
            yield lambda offset_s: os.truncate(offset_file, offset_s)
        finally:
            del os.environ["LD_PRELOAD"]
