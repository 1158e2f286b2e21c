"""Runs client programs against Snapshard and PostgreSQL."""

import fcntl
import os
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

PROGRAMS = Path(__file__).with_name("programs")
DEBIAN_13_SOURCE = (
    "deb [signed-by=/usr/share/keyrings/debian-archive-keyring.gpg] "
    "http://deb.debian.org/debian trixie main\n"
)


def run_program(*arguments, **options):
    result = subprocess.run(
        list(map(str, arguments)), capture_output=True, text=True, timeout=600, **options
    )
    assert result.returncode == 0, f"{arguments}:\n{result.stdout}{result.stderr}"
    return result.stdout


def run_psql(url, *arguments, **options):
    return run_program("psql", "--no-psqlrc", "--set=ON_ERROR_STOP=1", url, *arguments, **options)


def install_if_outdated(lock_path, directory, install):
    """Calls install() unless `directory` has the packages of `lock_path`. Processes share it."""
    installed_lock_path = directory / "installed-lock"
    with lock_path.open() as lock_file:
        fcntl.flock(lock_file, fcntl.LOCK_EX)
        lock_text = lock_file.read()
        if not installed_lock_path.exists() or installed_lock_path.read_text() != lock_text:
            install()
            installed_lock_path.write_text(lock_text)


def run_node(script_name, *arguments):
    command = ["npm", "ci", "--ignore-scripts", "--prefer-offline", "--no-audit"]
    install_if_outdated(
        PROGRAMS / "package-lock.json",
        PROGRAMS / "node_modules",
        lambda: run_program(*command, cwd=PROGRAMS),
    )
    return run_program("node", PROGRAMS / script_name, *arguments)


def unpack_debian_13_packages(packages, output_directory):
    """Leaves the system's packages and package lists unchanged."""
    with tempfile.TemporaryDirectory() as directory:
        Path(directory, "lists/partial").mkdir(parents=True)
        Path(directory, "sources.list").write_text(DEBIAN_13_SOURCE)
        apt_get = [
            "apt-get",
            f"-oDir::Etc::SourceList={directory}/sources.list",
            "-oDir::Etc::SourceParts=/dev/null",
            f"-oDir::State::Lists={directory}/lists",
            f"-oDir::Cache={directory}",
            "-oAcquire::Languages=none",
            "-oAcquire::Retries=3",
        ]
        run_program(*apt_get, "update", "--error-on=any")
        run_program(*apt_get, "download", *packages, cwd=directory)
        shutil.rmtree(output_directory, ignore_errors=True)
        for path in Path(directory).glob("*.deb"):
            run_program("dpkg-deb", "--extract", path, output_directory)


def run_python_with_sqlalchemy_2(*arguments):
    """Debian 12 has only SQLAlchemy 1.4."""
    lock_path = PROGRAMS / "debian-13-packages.txt"
    directory = PROGRAMS / ".cache"  # pytest collects no tests from a hidden directory.
    install_if_outdated(
        lock_path,
        directory,
        lambda: unpack_debian_13_packages(lock_path.read_text().split(), directory),
    )
    environment = {**os.environ, "PYTHONPATH": str(directory / "usr/lib/python3/dist-packages")}
    return run_program(sys.executable, *arguments, env=environment)


def create_reference_database(postgresql_url):
    """Returns the URL of an empty PostgreSQL database with a cluster's user and database name."""
    run_psql(
        postgresql_url,
        input="CREATE ROLE snapshard SUPERUSER LOGIN PASSWORD 'reference';"
        "CREATE DATABASE snapshard OWNER snapshard",
    )
    address = postgresql_url.split("@")[1].split("/")[0]
    return f"postgresql://snapshard:reference@{address}/snapshard"


def assert_same_observations(urls, observe):
    actual, expected = (list(observe(url)) for url in urls)
    assert expected
    assert actual == expected
