"""The binaries of earlier releases, from scripts/build-earlier-releases."""

import fcntl

import pytest

from support.cluster import REPOSITORY

RELEASE_DIRECTORY = REPOSITORY / "build/releases"


def get_released_binary(commit):
    """Waits for a running build. Skips the test if the binary has not been built."""
    RELEASE_DIRECTORY.mkdir(parents=True, exist_ok=True)
    with (RELEASE_DIRECTORY / "lock").open("a") as lock_file:
        fcntl.flock(lock_file, fcntl.LOCK_SH)
    binary = RELEASE_DIRECTORY / commit / "snapshard"
    if not binary.exists():
        pytest.skip(f"the test needs {commit}: run scripts/build-earlier-releases")
    return binary
