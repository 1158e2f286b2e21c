#!/usr/bin/python3
"""A model of chained commits, and an exhaustive search of its states.

Each row is on its own group. A transaction locks, reads and writes each of its rows, in any order.
Any message can be delayed, any transaction can abort, and a primary can fail. Arguments such as
`w01 w01 i0` name the transactions: whole or interactive, and their rows.
"""

import enum
import sys
from collections import deque
from collections.abc import Iterator
from typing import NamedTuple


class Rule(enum.Enum):
    RELEASE_FOLLOWS_ALL_LOCKS = enum.auto()
    CHAIN_BLOCKS_INTERACTIVE_WRITERS = enum.auto()
    WITHDRAWAL_AFTER_RELEASE_ABORTS = enum.auto()
    INHERITED_PREPARE_IS_FINAL = enum.auto()
    RESULT_AWAITS_PREDECESSORS = enum.auto()
    MANAGER_DEFERS_DEPENDENTS = enum.auto()
    MANAGER_ABORTS_DEPENDENTS = enum.auto()
    COMMIT_DECIDES_PREDECESSORS_FIRST = enum.auto()
    PRIMARY_ABORTS_DEPENDENTS = enum.auto()
    PREDECESSORS_ARE_LOGGED = enum.auto()


class Phase(enum.IntEnum):
    NOT_STARTED = 0
    ACTIVE = 1
    PREPARED = 2
    RELEASED = 3
    INHERITED = 4
    COMMITTED = 5
    ABORTED = 6


# A writer, and how often it has withdrawn its prepare. None is the initial version.
Version = tuple[int, int] | None


class Participant(NamedTuple):
    """A transaction's state on the group of one row."""

    transaction: int
    row: int
    is_whole: bool
    phase: Phase = Phase.NOT_STARTED
    has_voted: bool = False
    read_version: Version = None
    withdrawal_count: int = 0
    voted_predecessor: int | None = None  # As the coordinator and the manager know it.
    local_predecessor: int | None = None  # As the primary knows it.

    def get_version(self) -> Version:
        return self.transaction, self.withdrawal_count

    def holds_lock(self) -> bool:
        return Phase.ACTIVE <= self.phase <= Phase.INHERITED


class State(NamedTuple):
    participants: tuple[Participant, ...]
    stored_versions: tuple[Version, ...]
    commit_order: tuple[int, ...] = ()  # At the manager, as are the aborts.
    aborted: frozenset[int] = frozenset()
    has_failed_over: bool = False
    violation: str | None = None

    def update(self, old: Participant, **changes: object) -> "State":
        new = old._replace(**changes)
        return self._replace(participants=tuple(
            new if other[:2] == old[:2] else other for other in self.participants))

    def list_by_row(self, row: int) -> list[Participant]:
        return [other for other in self.participants if other.row == row]

    def list_by_transaction(self, transaction: int) -> list[Participant]:
        return [other for other in self.participants if other.transaction == transaction]

    def find_participant(self, transaction: int | None, row: int) -> Participant | None:
        return next((other for other in self.participants if other[:2] == (transaction, row)), None)


class Model:
    def __init__(self, rules: set[Rule]) -> None:
        self.rules = rules

    def list_successors(self, state: State) -> Iterator[State]:
        for participant in state.participants:
            if participant.phase == Phase.NOT_STARTED:
                yield from self.acquire_lock(state, participant)
            elif participant.holds_lock():
                yield from self.advance_participant(state, participant)
        for transaction in {participant.transaction for participant in state.participants}:
            if transaction not in state.commit_order and transaction not in state.aborted:
                yield state._replace(aborted=state.aborted | {transaction})
                yield from self.record_commit(state, transaction)
                yield from self.report_without_commit(state, transaction)
        if not state.has_failed_over:
            for row in range(len(state.stored_versions)):
                yield self.replace_primary(state, row)

    def acquire_lock(self, state: State, participant: Participant) -> Iterator[State]:
        chain = [other for other in state.list_by_row(participant.row) if other.holds_lock()]
        if any(holder.phase != Phase.RELEASED for holder in chain):
            return
        if not chain or not participant.is_whole:
            if not chain or Rule.CHAIN_BLOCKS_INTERACTIVE_WRITERS not in self.rules:
                yield state.update(participant, phase=Phase.ACTIVE,
                                   read_version=state.stored_versions[participant.row])
            return
        predecessors = {holder.local_predecessor for holder in chain}
        tail = next(holder for holder in chain if holder.transaction not in predecessors)
        if any(other.phase == Phase.ABORTED and other.transaction in predecessors
               for other in state.list_by_row(participant.row)):
            state = state._replace(violation="a chain grows behind a known abort")
        yield state.update(participant, phase=Phase.ACTIVE, read_version=tail.get_version(),
                           voted_predecessor=tail.transaction, local_predecessor=tail.transaction)

    def advance_participant(self, state: State, participant: Participant) -> Iterator[State]:
        transaction = participant.transaction
        if transaction in state.commit_order:
            yield self.commit_locally(state, participant)
            return
        if transaction in state.aborted:
            yield self.abort_locally(state, participant)
        if participant.phase == Phase.ACTIVE:
            yield state.update(participant, phase=Phase.PREPARED, has_voted=True)
            return
        if participant.phase == Phase.INHERITED and Rule.INHERITED_PREPARE_IS_FINAL in self.rules:
            return
        has_all_locks = all(
            other.phase != Phase.NOT_STARTED for other in state.list_by_transaction(transaction))
        if participant.is_whole and (
                has_all_locks or Rule.RELEASE_FOLLOWS_ALL_LOCKS not in self.rules):
            yield state.update(participant, phase=Phase.RELEASED)
        if participant.withdrawal_count == 0:
            yield self.withdraw_prepare(state, participant)

    def withdraw_prepare(self, state: State, participant: Participant) -> State:
        participant = participant._replace(has_voted=False)
        if (participant.phase == Phase.RELEASED
                and Rule.WITHDRAWAL_AFTER_RELEASE_ABORTS in self.rules):
            return self.abort_locally(state, participant)
        return state.update(participant, phase=Phase.ACTIVE, withdrawal_count=1)

    def record_commit(self, state: State, transaction: int) -> Iterator[State]:
        participants = state.list_by_transaction(transaction)
        predecessors = {participant.voted_predecessor for participant in participants} - {None}
        in_flight = predecessors - state.aborted - set(state.commit_order)
        if (not all(participant.has_voted for participant in participants)
                or (in_flight and Rule.MANAGER_DEFERS_DEPENDENTS in self.rules)
                or (predecessors & state.aborted and Rule.MANAGER_ABORTS_DEPENDENTS in self.rules)):
            return
        if any(participant.read_version != get_committed_version(state, participant.row)
               or not participant.holds_lock() for participant in participants):
            state = state._replace(violation="a commit has not read the newest committed version")
        yield state._replace(commit_order=state.commit_order + (transaction,))

    def report_without_commit(self, state: State, transaction: int) -> Iterator[State]:
        """The client gets an error or a result that it rolls back. Yields only violations."""
        participants = state.list_by_transaction(transaction)
        if Rule.RESULT_AWAITS_PREDECESSORS in self.rules and any(
                other.voted_predecessor not in (None, *state.commit_order)
                for other in participants):
            return
        if any(other.read_version and other.read_version[0] not in state.commit_order
               for other in participants):
            yield state._replace(violation="a client sees an uncommitted version")

    def commit_locally(self, state: State, participant: Participant) -> State:
        row = participant.row
        predecessor = state.find_participant(participant.local_predecessor, row)
        if (predecessor and predecessor.holds_lock()
                and Rule.COMMIT_DECIDES_PREDECESSORS_FIRST in self.rules):
            state = self.commit_locally(state, predecessor)
        versions = list(state.stored_versions)
        if versions[row] != participant.read_version:
            state = state._replace(violation="versions are stored out of order")
        versions[row] = participant.get_version()
        state = state._replace(stored_versions=tuple(versions))
        return state.update(participant, phase=Phase.COMMITTED)

    def abort_locally(self, state: State, participant: Participant) -> State:
        for other in state.list_by_row(participant.row):
            if (other.holds_lock() and other.local_predecessor == participant.transaction
                    and Rule.PRIMARY_ABORTS_DEPENDENTS in self.rules):
                state = self.abort_locally(state, other)
        if participant.transaction in state.commit_order:
            state = state._replace(violation="a primary aborts a committed transaction")
        return state.update(participant, phase=Phase.ABORTED)

    def replace_primary(self, state: State, row: int) -> State:
        for participant in state.list_by_row(row):
            if participant.phase == Phase.ACTIVE:
                state = self.abort_locally(state, participant)
            elif participant.holds_lock():
                is_logged = Rule.PREDECESSORS_ARE_LOGGED in self.rules
                state = state.update(
                    participant, phase=Phase.INHERITED,
                    local_predecessor=participant.local_predecessor if is_logged else None)
        return state._replace(has_failed_over=True)


def get_committed_version(state: State, row: int) -> Version:
    writers = (state.find_participant(writer, row) for writer in reversed(state.commit_order))
    return next((writer.get_version() for writer in writers if writer), None)


def has_dependency_cycle(state: State) -> bool:
    edges = {(other.transaction, other.voted_predecessor) for other in state.participants}
    while True:
        dependents = {dependent for dependent, _ in edges}
        remaining_edges = {edge for edge in edges if edge[1] in dependents}
        if remaining_edges == edges:
            return bool(edges)
        edges = remaining_edges


def search_states(transactions: list[str], rules: set[Rule]) -> tuple[str | None, set[State]]:
    """Returns the first violation, or None, and the states that were reached."""
    participants = tuple(Participant(index, int(row), description[0] == "w")
                         for index, description in enumerate(transactions)
                         for row in description[1:])
    row_count = 1 + max(participant.row for participant in participants)
    queue = deque([State(participants, (None,) * row_count)])
    states = set(queue)
    model = Model(rules)
    while queue:
        for state in set(model.list_successors(queue.popleft())) - states:
            if state.violation or has_dependency_cycle(state):
                return state.violation or "commits wait for each other", states
            states.add(state)
            queue.append(state)
    return None, states


if __name__ == "__main__":
    first_violation, reached_states = search_states(sys.argv[1:], set(Rule))
    print(f"{len(reached_states)} states")
    sys.exit(first_violation)
