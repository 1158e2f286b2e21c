#!/usr/bin/env python3
"""Applies each mutation of mutations.toml to a copy of the sources, and reports which tests fail.

The exit status is 1 if a mutation no longer applies, does not compile, or is not detected.
"""

import argparse
import concurrent.futures
import dataclasses
import os
import re
import shutil
import subprocess
import sys
import tomllib
from pathlib import Path

MUTATIONS_FILE = Path(__file__).with_name("mutations.toml")
REPOSITORY = Path(__file__).resolve().parents[3]
TEST_TIMEOUT_S = 600

Edits = list[dict[str, str]]


@dataclasses.dataclass(frozen=True)
class Suite:
    name: str
    executable: str
    test_filter: str


SUITES = [
    Suite("scripted", "replication_test", "-*Random*:GroupFault*"),
    Suite("scripted", "simulation_test", "-*Random*"),
    Suite("scripted", "schema_change_test", "*"),
    Suite("scripted", "session_test", "*"),
    Suite("scripted", "sql_simulation_test", "ResizeTest.*:SlotHoldTest.*"),
    Suite("unit", "manager_test", "*"),
    Suite("unit", "datanode_test", "*"),
    Suite("random Raft", "replication_test", "RaftRandom*"),
    Suite("random group", "replication_test", "GroupFault*"),
    Suite("random cluster", "simulation_test", "RandomFaultTest.Healthy*"),
    Suite("random cluster", "simulation_test", "RandomFaultTest.KeepsThePromises"),
    Suite("random archive", "simulation_test", "RandomArchiveTest.*"),
    Suite("random SQL", "sql_simulation_test", "RandomSqlTest.*-*Replays*"),
    Suite("random SQL", "sql_simulation_test", "RandomParallelReportTest.*"),
    Suite("random SQL", "sql_simulation_test", "RandomIncrementTest.*"),
    Suite("random feed", "sql_simulation_test", "RandomFeedTest.*"),
]
EXECUTABLES = sorted({suite.executable for suite in SUITES})


class MutationError(Exception):
    pass


def apply_edit(text: str, old: str, new: str) -> str:
    pattern = r"\s*".join(re.escape(token) for token in re.findall(r"\w+|\S", old))
    mutated, count = re.subn(pattern, lambda _: new, text)
    if count != 1:
        raise MutationError(f"{old!r} occurs {count} times, expected once")
    return mutated


def load_mutations() -> dict[str, Edits]:
    """Returns the edits of each rule."""
    entries = tomllib.loads(MUTATIONS_FILE.read_text())["mutation"]
    mutations = {entry["rule"]: entry["edits"] for entry in entries}
    if len(mutations) != len(entries):
        raise MutationError("two mutations have the same rule")
    return mutations


def compute_mutated_files(tree: Path, edits: Edits) -> dict[Path, str]:
    texts = {tree / edit["file"]: (tree / edit["file"]).read_text() for edit in edits}
    for edit in edits:
        path = tree / edit["file"]
        texts[path] = apply_edit(texts[path], edit["old"], edit["new"])
    return texts


def build_executables(tree: Path, output_directory: Path, job_count: int) -> None:
    build = tree / "build/release"
    result = subprocess.run(
        ["ninja", f"-j{job_count}", "-C", build, *EXECUTABLES], capture_output=True, text=True
    )
    if result.returncode != 0:
        errors = re.findall(r"error: .*", result.stdout)
        raise MutationError(f"the build failed: {errors[:1]}")
    output_directory.mkdir()
    for name in EXECUTABLES:
        shutil.copy(build / name, output_directory)


def build_mutant(tree: Path, edits: Edits, output_directory: Path, job_count: int) -> None:
    mutated_files = compute_mutated_files(tree, edits)
    originals = {path: path.read_text() for path in mutated_files}
    try:
        for path, text in mutated_files.items():
            path.write_text(text)
        build_executables(tree, output_directory, job_count)
    finally:
        for path, text in originals.items():
            path.write_text(text)


def describe_failure(output: str) -> str:
    """Returns the failing test, and the violated promise or assertion if the output names one."""
    test_name = re.findall(r"\[ RUN +\] (\S+)", output)[-1].split(".")[-1]
    if violation := re.search(r"seed \d+: ([\w ]+): |\b(P[1-5]|cleanup): ", output):
        return f"{test_name} ({violation[1] or violation[2]})"
    if assertion := re.search(r"(\w+\.(?:cc|h)):\d+: (?!Failure)", output):
        return f"{test_name} (assertion in {assertion[1]})"
    return test_name


def run_suites(directory: Path) -> list[str]:
    """Returns the first failure of each kind of suite, and removes `directory`."""
    failures: dict[str, str] = {}
    for suite in SUITES:
        if suite.name in failures:
            continue
        command = [
            str(directory / suite.executable),
            f"--gtest_filter={suite.test_filter}",
            "--gtest_break_on_failure",
        ]
        try:
            result = subprocess.run(
                command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, timeout=TEST_TIMEOUT_S
            )
        except subprocess.TimeoutExpired:
            failures[suite.name] = "timeout"
            continue
        if result.returncode != 0:
            failures[suite.name] = describe_failure(result.stdout.decode(errors="replace"))
    shutil.rmtree(directory)
    return [f"{name}: {failure}" for name, failure in failures.items()]


def copy_sources(tree: Path) -> None:
    command = ["git", "ls-files", "--cached", "--others", "--exclude-standard"]
    for name in subprocess.check_output(command, cwd=REPOSITORY, text=True).splitlines():
        (tree / name).parent.mkdir(parents=True, exist_ok=True)
        shutil.copy(REPOSITORY / name, tree / name)
    # A mutation leaves variables unused.
    flags = "-DCMAKE_CXX_FLAGS=-O1 -DNDEBUG -w"
    subprocess.run(
        ["cmake", "--preset", "release", flags], cwd=tree, check=True, stdout=subprocess.DEVNULL
    )


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="a new scratch directory, removed afterwards")
    parser.add_argument("--match", default="", help="a regular expression that selects rules")
    parser.add_argument("--jobs", type=int, default=os.cpu_count())
    arguments = parser.parse_args()
    mutations = {
        rule: edits for rule, edits in load_mutations().items() if re.search(arguments.match, rule)
    }

    directory: Path = arguments.directory.resolve()
    directory.mkdir()
    tree = directory / "tree"
    copy_sources(tree)
    build_executables(tree, directory / "original", arguments.jobs)
    if failures := run_suites(directory / "original"):
        print(f"the tests fail without a mutation: {failures}")
        return 1

    problem_count = 0
    results = {}
    with concurrent.futures.ThreadPoolExecutor(arguments.jobs) as executor:
        for index, (rule, edits) in enumerate(mutations.items()):
            try:
                build_mutant(tree, edits, directory / str(index), arguments.jobs)
                results[rule] = executor.submit(run_suites, directory / str(index))
            except MutationError as error:
                print(f"| {rule} | INVALID: {error} |", flush=True)
                problem_count += 1
        for rule, result in results.items():
            print(f"| {rule} | {'; '.join(result.result()) or 'NOT DETECTED'} |", flush=True)
            problem_count += not result.result()
    shutil.rmtree(directory)
    return 1 if problem_count else 0


if __name__ == "__main__":
    sys.exit(main())
