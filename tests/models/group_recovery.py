"""A model of `cluster recover-group`, and a search of its states.

Each transaction writes on the modeled group and on a healthy one, which keeps each part that the
managers commit. The survivor and the archive have prefixes of the modeled group's log.
"""

import enum
from collections import deque
from collections.abc import Iterator
from typing import NamedTuple

TRANSACTIONS = range(3)
MAX_HEARTBEAT_COUNT = 1

HALF_TRANSACTION = "the group serves without its part of a committed transaction"
FUTILE_RECOVERY = "the command accepts a log that lacks a known commit"
SECOND_HISTORY = "the log does not continue the archive"
LATER_DECISION = "a restore of a step gets a decision of a later step"


class Rule(enum.Enum):
    COMMAND_REQUIRES_THE_COMMITTED_INDEX = enum.auto()
    LONGER_LOG_COUNTS = enum.auto()
    LOG_IS_PADDED_TO_THE_RESTORE_INDEX = enum.auto()
    PRIMARY_CHECKS_THE_COMMITTED_INDEX = enum.auto()
    MANAGERS_REJECT_LOST_WRITES = enum.auto()


class Phase(enum.Enum):
    ORIGINAL = enum.auto()
    LOST = enum.auto()
    REBUILT = enum.auto()
    REGISTERED = enum.auto()


Entry = tuple[str, int]  # "prepare", "commit" or "empty", and a transaction.


class Step(NamedTuple):
    committed: frozenset[int] = frozenset()
    committed_index: int = 0
    restore_index: int = 0


class State(NamedTuple):
    phase: Phase = Phase.ORIGINAL
    log: tuple[Entry, ...] = ()  # After the loss, the survivor's.
    archive: tuple[Entry, ...] = ()
    votes: frozenset[tuple[int, int]] = frozenset()  # The transaction and its write index.
    steps: tuple[Step, ...] = (Step(),)
    heartbeat_count: int = 0


def has_committed_writes(state: State) -> bool:
    return all(("prepare", number) in state.log for number in state.steps[-1].committed)


def find_violation(previous: State, state: State) -> str | None:
    if previous.phase is Phase.LOST and state.phase is Phase.REBUILT:
        if not has_committed_writes(state):
            return FUTILE_RECOVERY
    if state.phase is not Phase.REGISTERED:
        return None
    if not has_committed_writes(state):
        return HALF_TRANSACTION
    if state.log[:len(state.archive)] != state.archive:
        return SECOND_HISTORY
    for step in state.steps:
        if any(kind == "commit" and number not in step.committed
               for kind, number in state.log[:step.restore_index]):
            return LATER_DECISION
    return None


def list_serving_states(state: State) -> Iterator[State]:
    step = state.steps[-1]
    if len(state.votes) < len(TRANSACTIONS):
        number = len(state.votes)
        yield state._replace(log=(*state.log, ("prepare", number)),
                             votes=state.votes | {(number, len(state.log) + 1)})
    for number in step.committed:
        if ("commit", number) not in state.log:
            yield state._replace(log=(*state.log, ("commit", number)))
    if state.heartbeat_count < MAX_HEARTBEAT_COUNT:
        step = step._replace(restore_index=max(step.restore_index, len(state.log)))
        yield state._replace(steps=(*state.steps, step), heartbeat_count=state.heartbeat_count + 1)


def list_commits(state: State, rules: set[Rule]) -> Iterator[State]:
    """A coordinator can send its commit at any time after the vote."""
    step = state.steps[-1]
    for number, index in state.votes:
        is_lost = state.phase is Phase.REGISTERED and ("prepare", number) not in state.log
        if number in step.committed or (is_lost and Rule.MANAGERS_REJECT_LOST_WRITES in rules):
            continue
        yield state._replace(steps=(*state.steps, Step(
            step.committed | {number}, max(step.committed_index, index),
            max(step.restore_index, index))))


def list_successors(state: State, rules: set[Rule]) -> Iterator[State]:
    step = state.steps[-1]
    yield from list_commits(state, rules)
    if state.phase in (Phase.ORIGINAL, Phase.REGISTERED):
        yield from list_serving_states(state)
    if state.phase is Phase.ORIGINAL:
        for survivor_length in range(len(state.log) + 1):
            for archive_length in range(len(state.log) + 1):
                yield state._replace(phase=Phase.LOST, log=state.log[:survivor_length],
                                     archive=state.log[:archive_length])
    if state.phase is Phase.LOST:
        log = max(state.log, state.archive if Rule.LONGER_LOG_COUNTS in rules else (), key=len)
        if (len(log) >= step.committed_index
                or Rule.COMMAND_REQUIRES_THE_COMMITTED_INDEX not in rules):
            if Rule.LOG_IS_PADDED_TO_THE_RESTORE_INDEX in rules:
                log += (("empty", 0),) * (step.restore_index - len(log))
            yield state._replace(phase=Phase.REBUILT, log=log)
    if state.phase is Phase.REBUILT:
        last_write_index = max((index for index, (kind, _) in enumerate(state.log, 1)
                                if kind == "prepare"), default=0)
        if (last_write_index >= step.committed_index
                or Rule.PRIMARY_CHECKS_THE_COMMITTED_INDEX not in rules):
            yield state._replace(phase=Phase.REGISTERED)


def search_states(rules: set[Rule]) -> tuple[str | None, int]:
    """Returns the first violation, if any, and the number of visited states."""
    visited, queue = {State()}, deque([State()])
    while queue:
        state = queue.popleft()
        for successor in list_successors(state, rules):
            if violation := find_violation(state, successor):
                return violation, len(visited)
            if successor not in visited:
                visited.add(successor)
                queue.append(successor)
    return None, len(visited)
