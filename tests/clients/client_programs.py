"""Runs client programs against Snapshard and PostgreSQL."""

import fcntl
import subprocess
from pathlib import Path

PROGRAMS = Path(__file__).with_name("programs")


def run_program(*arguments, **options):
    result = subprocess.run(
        list(map(str, arguments)), capture_output=True, text=True, timeout=600, **options
    )
    assert result.returncode == 0, f"{arguments}:\n{result.stdout}{result.stderr}"
    return result.stdout


def run_psql(url, *arguments, **options):
    return run_program("psql", "--no-psqlrc", "--set=ON_ERROR_STOP=1", url, *arguments, **options)


def run_node(script_name, *arguments):
    """Installs the packages first if they are outdated. Test processes share the directory."""
    lock_path = PROGRAMS / "package-lock.json"
    installed_lock_path = PROGRAMS / "node_modules" / "installed-lock.json"
    with lock_path.open() as lock_file:
        fcntl.flock(lock_file, fcntl.LOCK_EX)
        lock_text = lock_file.read()
        if not installed_lock_path.exists() or installed_lock_path.read_text() != lock_text:
            run_program(
                "npm", "ci", "--ignore-scripts", "--prefer-offline", "--no-audit", cwd=PROGRAMS
            )
            installed_lock_path.write_text(lock_text)
    return run_program("node", PROGRAMS / script_name, *arguments)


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
