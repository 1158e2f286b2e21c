#!/usr/bin/python3
"""A model of the order in which contended locks are passed on, and a search of its states.

`chained_commits` shows that chains are safe. This model shows that they make progress: commits
never wait for each other, every deadlock is one that probes can find, and a transaction that is
known to be able to fail aborts no other one.

Each row is on its own group. Arguments such as `o01 x12 i0` name the transactions and their rows:
`o` claims its rows and runs in timestamp order, `f` does the same but may fail on its first row,
`x` locks exclusively behind a chain, and `i` is interactive.
"""

import enum
import sys
from collections import deque
from collections.abc import Iterator
from typing import NamedTuple


class Rule(enum.Enum):
    CLAIM_EXCLUDES_OTHER_LOCKS = enum.auto()
    EARLY_PROPOSAL_IS_WITHDRAWN = enum.auto()
    TIMESTAMP_IS_HIGHEST_PROPOSAL = enum.auto()
    CLOCK_FOLLOWS_TIMESTAMPS = enum.auto()
    EXECUTION_AWAITS_LOWER_PROPOSALS = enum.auto()
    EXCLUSIVE_HOLDER_CARRIES_TIMESTAMP = enum.auto()
    RELEASE_AWAITS_UNPREDICTABLE_GROUPS = enum.auto()


class Phase(enum.IntEnum):
    NOT_STARTED = 0
    CLAIMED = 1
    PROPOSED = 2
    ORDERED = 3
    LOCKED = 4
    RELEASED = 5
    ENDED = 6


# A clock value, and the transaction, which makes it unique.
Timestamp = tuple[int, int]


class Participant(NamedTuple):
    """A transaction's state on the group of one row."""

    transaction: int
    row: int
    kind: str
    may_fail: bool
    phase: Phase = Phase.NOT_STARTED
    has_withdrawn: bool = False
    proposal: Timestamp = (0, 0)
    timestamp: Timestamp = (0, 0)
    predecessors: frozenset[int] = frozenset()

    def is_claim(self) -> bool:
        return Phase.CLAIMED <= self.phase <= Phase.ORDERED


class State(NamedTuple):
    participants: tuple[Participant, ...]
    clocks: tuple[int, ...]
    violation: str | None = None

    def update(self, new: Participant) -> "State":
        return self._replace(participants=tuple(
            new if other[:2] == new[:2] else other for other in self.participants))

    def advance_clock(self, row: int, value: int) -> "State":
        return self._replace(clocks=tuple(
            max(clock, value) if index == row else clock
            for index, clock in enumerate(self.clocks)))

    def list_competitors(self, participant: Participant) -> list[Participant]:
        return [other for other in self.participants
                if other.row == participant.row and other != participant]

    def list_by_transaction(self, transaction: int) -> list[Participant]:
        return [other for other in self.participants if other.transaction == transaction]

    def end_transaction(self, transaction: int) -> "State":
        return self._replace(participants=tuple(
            Participant(*other[:4], phase=Phase.ENDED) if other.transaction == transaction
            else other._replace(predecessors=other.predecessors - {transaction})
            for other in self.participants))


class Model:
    def __init__(self, rules: set[Rule]) -> None:
        self.rules = rules

    def list_successors(self, state: State) -> Iterator[State]:
        for participant in state.participants:
            siblings = state.list_by_transaction(participant.transaction)
            if participant.phase == Phase.NOT_STARTED:
                yield from self.acquire_lock(state, participant)
            elif participant.is_claim():
                yield from self.advance_claim(state, participant, siblings)
            elif participant.phase == Phase.LOCKED:
                yield from self.pass_lock_on(state, participant, siblings)
            if all(Phase.LOCKED <= other.phase < Phase.ENDED and not other.predecessors
                   for other in siblings):
                yield state.end_transaction(participant.transaction)

    def list_blockers(self, state: State, participant: Participant) -> list[Participant]:
        is_excluded = participant.kind in "xi" and Rule.CLAIM_EXCLUDES_OTHER_LOCKS in self.rules
        return [other for other in state.list_competitors(participant)
                if other.phase == Phase.LOCKED or (other.is_claim() and is_excluded)
                or (other.phase == Phase.RELEASED and participant.kind == "i")]

    def acquire_lock(self, state: State, participant: Participant) -> Iterator[State]:
        if not self.list_blockers(state, participant):
            yield (join_chain(state, participant) if participant.kind in "xi"
                   else state.update(participant._replace(phase=Phase.CLAIMED)))
        elif participant.transaction in find_cycle_members({
                (waiter.transaction, blocker.transaction) for waiter in state.participants
                if waiter.phase == Phase.NOT_STARTED
                for blocker in self.list_blockers(state, waiter)}):
            yield state.end_transaction(participant.transaction)

    def advance_claim(self, state: State, participant: Participant,
                      siblings: list[Participant]) -> Iterator[State]:
        row = participant.row
        slowest_phase = min(other.phase for other in siblings)
        if participant.phase == Phase.CLAIMED:
            if slowest_phase >= Phase.CLAIMED or not participant.has_withdrawn:
                # A proposal can be any value above the agreed ones.
                proposal = (state.clocks[row] + 1 + participant.transaction % 2,
                            participant.transaction)
                yield state.update(participant._replace(
                    phase=Phase.PROPOSED, proposal=proposal, timestamp=proposal))
        elif participant.phase == Phase.PROPOSED:
            if slowest_phase < Phase.CLAIMED and Rule.EARLY_PROPOSAL_IS_WITHDRAWN in self.rules:
                yield state.update(participant._replace(phase=Phase.CLAIMED, has_withdrawn=True))
            if slowest_phase >= Phase.PROPOSED:
                choose = max if Rule.TIMESTAMP_IS_HIGHEST_PROPOSAL in self.rules else min
                participant = participant._replace(
                    phase=Phase.ORDERED, timestamp=choose(other.proposal for other in siblings))
                yield self.record_timestamp(state, participant)
        else:
            yield from self.execute_in_order(state, participant)

    def record_timestamp(self, state: State, participant: Participant) -> State:
        if Rule.CLOCK_FOLLOWS_TIMESTAMPS in self.rules:
            state = state.advance_clock(participant.row, participant.timestamp[0])
        return state.update(participant)

    def execute_in_order(self, state: State, participant: Participant) -> Iterator[State]:
        first_phase = (Phase.PROPOSED if Rule.EXECUTION_AWAITS_LOWER_PROPOSALS in self.rules
                       else Phase.ORDERED)
        if any(other.phase == Phase.LOCKED or (first_phase <= other.phase <= Phase.ORDERED
                                               and other.timestamp < participant.timestamp)
               for other in state.list_competitors(participant)):
            return
        yield join_chain(state, participant)
        if participant.may_fail:
            if any(participant.transaction in other.predecessors for other in state.participants):
                state = state._replace(violation="a failure aborts other transactions")
            yield state.end_transaction(participant.transaction)

    def pass_lock_on(self, state: State, participant: Participant,
                     siblings: list[Participant]) -> Iterator[State]:
        unfinished = [other for other in siblings if other.phase < Phase.LOCKED]
        if participant.kind == "i" or (participant.kind == "x" and unfinished):
            return
        if (any(other.may_fail for other in unfinished)
                and Rule.RELEASE_AWAITS_UNPREDICTABLE_GROUPS in self.rules):
            return
        if Rule.EXCLUSIVE_HOLDER_CARRIES_TIMESTAMP in self.rules:
            participant = participant._replace(timestamp=max(other.timestamp for other in siblings))
        yield self.record_timestamp(state, participant._replace(phase=Phase.RELEASED))


def join_chain(state: State, participant: Participant) -> State:
    chain = [other for other in state.list_competitors(participant)
             if other.phase == Phase.RELEASED]
    return state.update(participant._replace(
        phase=Phase.LOCKED, predecessors=frozenset(other.transaction for other in chain),
        timestamp=max(other.timestamp for other in (participant, *chain))))


def find_cycle_members(edges: set[tuple[int, int]]) -> set[int]:
    while True:
        closure = edges | {(start, end) for start, left in edges for right, end in edges
                           if left == right}
        if closure == edges:
            return {start for start, end in edges if start == end}
        edges = closure


def search_states(transactions: list[str], rules: set[Rule]) -> tuple[str | None, set[State]]:
    """Returns the first violation, or None, and the states that were reached."""
    participants = tuple(
        Participant(index, int(row), description[0], description[:2] == f"f{row}")
        for index, description in enumerate(transactions) for row in description[1:])
    # The clock of the first group is ahead.
    queue = deque([State(participants, (2,) + (0,) * max(other.row for other in participants))])
    states = set(queue)
    model = Model(rules)
    while queue:
        state = queue.popleft()
        successors = set(model.list_successors(state))
        if state.violation:
            return state.violation, states
        if find_cycle_members({(other.transaction, predecessor) for other in state.participants
                               for predecessor in other.predecessors}):
            return "commits wait for each other", states
        if not successors and any(other.phase != Phase.ENDED for other in state.participants):
            return "a deadlock that no probe finds", states
        queue.extend(successors - states)
        states |= successors
    return None, states


if __name__ == "__main__":
    first_violation, reached_states = search_states(sys.argv[1:], set(Rule))
    print(f"{len(reached_states)} states")
    sys.exit(first_violation)
