"""Runs commands and psql."""

import subprocess
import urllib.parse
from pathlib import Path

POSTGRES_BINARY_DIRECTORY = Path("/usr/lib/postgresql/15/bin")


class BenchmarkError(Exception):
    """A command failed, or a server did not behave as the benchmark requires."""


def run_command(*arguments: object, user: str | None = None) -> str:
    """Returns the command's standard output. `user` is the operating system user that runs it."""
    command = [str(argument) for argument in arguments]
    result = subprocess.run(
        command,
        stdin=subprocess.DEVNULL,
        capture_output=True,
        text=True,
        check=False,
        user=user,
        cwd="/" if user else None,
    )
    if result.returncode != 0:
        raise BenchmarkError(
            f"{command[0]} exited with status {result.returncode}: {result.stderr.strip()}"
        )
    return result.stdout


def build_psql_command(url: str) -> list[str]:
    """Returns a psql command that prints bare rows and exits at the first error."""
    return [str(POSTGRES_BINARY_DIRECTORY / "psql"), "-XqAt", "-v", "ON_ERROR_STOP=1", "-d", url]


def run_sql(url: str, sql: str) -> str:
    return run_command(*build_psql_command(url), "-c", sql).strip()


def set_url_parameter(url: str, name: str, value: str) -> str:
    parts = urllib.parse.urlsplit(url)
    parameters = {**dict(urllib.parse.parse_qsl(parts.query)), name: value}
    query = urllib.parse.urlencode(parameters, quote_via=urllib.parse.quote)
    return parts._replace(query=query).geturl()


def set_sslmode(url: str, sslmode: str) -> str:
    return set_url_parameter(url, "sslmode", sslmode)
