#!/usr/bin/python3
"""A model of a READ COMMITTED statement beside commits and a failover, and a search of its states.

It checks the decisions of ValidateReads() in src/coordinator/transaction/statement_scope.cc: an
accepted result is the state of the database at one version, which is not older than the statement.
It has no catalog, no errors and no FOR KEY SHARE.

Each of the rows 0 and 1 is on its own group, and its value is the version that has last written it.
An argument such as `l0 c r1` lists the steps of the statement: `l` locks a row and reads its newest
version, `r` reads one under the snapshot, and `c` calls a routine whose query takes a snapshot.
"""

import enum
import sys
from collections import deque
from collections.abc import Iterator
from typing import NamedTuple

MAX_COMMIT_COUNT = 3
WRITE_SETS = ({0}, {1}, {0, 1})


class Rule(enum.Enum):
    NEWER_VERSION_OUTDATES_AN_UNLOCKED_READ = enum.auto()
    CACHED_SNAPSHOT_OUTDATES_AN_UNLOCKED_READ = enum.auto()
    CACHED_SNAPSHOT_IS_CONFIRMED = enum.auto()
    NEWER_VERSION_BESIDE_ANOTHER_KEY_IS_CONFIRMED = enum.auto()
    ROUTINE_HAS_ITS_OWN_SCOPE = enum.auto()
    RESTART_KEEPS_THE_LOCKS = enum.auto()


class Verdict(enum.Enum):
    ACCEPT = enum.auto()
    CONFIRM = enum.auto()
    RESTART = enum.auto()


class Scope(NamedTuple):
    version: int
    is_cached: bool
    has_unlocked_read: bool = False
    has_newer_version: bool = False
    results: tuple[tuple[int, int], ...] = ()  # Pairs of a row and its value.
    step_index: int = 0


class State(NamedTuple):
    versions: tuple[tuple[int, ...], ...] = ((0, 0),)  # The values of both rows after each commit.
    # The row whose deposed primary still answers the coordinator, and its value there.
    deposed: tuple[int, int] | None = None
    has_failed_over: bool = False
    arrival_version: int | None = None
    awaits_confirmation: bool = False
    locked_rows: frozenset[int] = frozenset()
    scope: Scope | None = None
    restart_count: int = 0


def validate_reads(scope: Scope, follows_reads: bool, rules: set[Rule]) -> Verdict:
    is_outdated = (
        (scope.has_newer_version and Rule.NEWER_VERSION_OUTDATES_AN_UNLOCKED_READ in rules)
        or (scope.is_cached and Rule.CACHED_SNAPSHOT_OUTDATES_AN_UNLOCKED_READ in rules))
    if scope.has_unlocked_read and is_outdated:
        return Verdict.RESTART
    if (scope.has_newer_version and len(scope.results) > 1 and not follows_reads
            and Rule.NEWER_VERSION_BESIDE_ANOTHER_KEY_IS_CONFIRMED in rules):
        return Verdict.CONFIRM
    return Verdict.ACCEPT


def take_snapshot(state: State) -> State | None:
    """Applies the latest routes. Returns None if that shows lost locks, which fails the attempt."""
    if state.deposed is not None and state.deposed[0] in state.locked_rows:
        return None
    return state._replace(deposed=None, awaits_confirmation=False)


def list_cluster_steps(state: State) -> Iterator[State]:
    latest = state.versions[-1]
    version = len(state.versions)
    excluded_rows = state.locked_rows - ({state.deposed[0]} if state.deposed else set())
    for rows in WRITE_SETS:
        if version <= MAX_COMMIT_COUNT and not rows & excluded_rows:
            values = tuple(version if row in rows else value for row, value in enumerate(latest))
            yield state._replace(versions=(*state.versions, values))
    if not state.has_failed_over:
        for row, value in enumerate(latest):
            yield state._replace(deposed=(row, value), has_failed_over=True)


def list_arrivals(state: State, rules: set[Rule]) -> Iterator[State]:
    latest_version = len(state.versions) - 1
    state = state._replace(arrival_version=latest_version)
    yield state._replace(deposed=None, scope=Scope(latest_version, is_cached=False))
    for version, values in enumerate(state.versions):
        # A snapshot comes with the routes of its version.
        if state.deposed is None or values[state.deposed[0]] <= state.deposed[1]:
            yield state._replace(scope=Scope(version, is_cached=True),
                                 awaits_confirmation=Rule.CACHED_SNAPSHOT_IS_CONFIRMED in rules)


def run_step(state: State, scope: Scope, step: str, rules: set[Rule]) -> State | None:
    scope = scope._replace(step_index=scope.step_index + 1)
    if step == "c":
        if Rule.ROUTINE_HAS_ITS_OWN_SCOPE not in rules:
            scope = scope._replace(version=len(state.versions) - 1)
        return take_snapshot(state._replace(scope=scope))
    row = int(step[1])
    value = state.versions[scope.version][row]
    if step[0] == "r":
        scope = scope._replace(has_unlocked_read=True)
    else:
        is_deposed = state.deposed is not None and state.deposed[0] == row
        newest = state.deposed[1] if state.deposed and is_deposed else state.versions[-1][row]
        scope = scope._replace(has_newer_version=scope.has_newer_version or newest > value)
        state, value = state._replace(locked_rows=state.locked_rows | {row}), newest
    return state._replace(scope=scope._replace(results=(*scope.results, (row, value))))


def finish_execution(state: State, scope: Scope, rules: set[Rule]) -> State | str | None:
    """Returns the state after a restart, a violation, or None if the statement has ended."""
    verdict = validate_reads(scope, False, rules)
    confirmed = take_snapshot(state)
    if confirmed is None and (verdict != Verdict.ACCEPT or state.awaits_confirmation):
        return None
    if verdict == Verdict.CONFIRM:
        verdict = validate_reads(scope, True, rules)
    if verdict == Verdict.ACCEPT:
        is_explained = any(all(values[row] == value for row, value in scope.results)
                           for values in state.versions[state.arrival_version:])
        return None if is_explained else "no current snapshot gives the result"
    if state.restart_count > 0:
        return "a second restart"
    assert confirmed is not None
    return confirmed._replace(
        scope=Scope(len(state.versions) - 1, is_cached=False), restart_count=1,
        locked_rows=state.locked_rows if Rule.RESTART_KEEPS_THE_LOCKS in rules else frozenset())


def list_successors(state: State, steps: list[str],
                    rules: set[Rule]) -> Iterator[State | str | None]:
    yield from list_cluster_steps(state)
    if state.scope is None:
        yield from list_arrivals(state, rules)
        return
    if state.awaits_confirmation:
        yield take_snapshot(state)
    if state.scope.step_index < len(steps):
        yield run_step(state, state.scope, steps[state.scope.step_index], rules)
    else:
        yield finish_execution(state, state.scope, rules)


def search_states(steps: list[str], rules: set[Rule]) -> tuple[str | None, set[State]]:
    """Returns the first violation, if any, and the states that were reached."""
    states, queue = {State()}, deque([State()])
    while queue:
        for successor in list_successors(queue.popleft(), steps, rules):
            if isinstance(successor, str):
                return successor, states
            if successor is not None and successor not in states:
                states.add(successor)
                queue.append(successor)
    return None, states


if __name__ == "__main__":
    violation, reached_states = search_states(sys.argv[1:], set(Rule))
    print(f"{len(reached_states)} states: {violation or 'no violation'}")
