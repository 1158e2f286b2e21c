"""Models the reads of a delegated call at READ COMMITTED, in src/datanode/calls.md.

The call's steps are `read`, an unlocked read of row b, and `lock`, which locks row a and reads its
newest version. An outdated read restarts, and then sees all decided transactions. Each other
transaction is a string of the rows that it uses: `a` locks and writes a, `k` only locks a, and `b`
writes b. With `!` it passes its lock on at its prepare. Each step of a committed call must be
explained by a prefix of the commit order, which has all commits from before the call, all earlier
holders of its lock, and those of earlier steps.
"""

from collections import deque
from collections.abc import Iterator
from enum import Enum, IntEnum, auto
from typing import NamedTuple


class Rule(Enum):
    READ_AFTER_LOCK_IS_VALIDATED = auto()
    PROVISIONAL_READ_IS_VALIDATED = auto()
    PREPARED_VERSIONS_COUNT = auto()
    VALIDATION_AWAITS_PREDECESSORS = auto()
    SKIPPED_WRITER_STAYS_INVISIBLE = auto()


class Phase(IntEnum):
    NOT_STARTED = auto()
    LOCKED = auto()
    PREPARED = auto()
    COMMITTED = auto()  # At the manager.
    DECIDED = auto()  # The primary knows it too.


class State(NamedTuple):
    phases: tuple[Phase, ...]
    commit_order: tuple[int, ...] = ()
    holders: tuple[int, ...] = ()  # Of row a, before the call.
    snapshot: frozenset[int] | None = None  # The transactions that the call sees.
    arrival: int | None = None  # The length of `commit_order` at the call's arrival.
    has_restarted: bool = False
    read_snapshots: tuple[frozenset[int], ...] = ()  # Of the finished reads.
    has_lock: bool = False
    is_reading: bool = False  # The current step has read b, and awaits its validation.
    step_count: int = 0


def list_decided(state: State) -> set[int]:
    return {other for other, phase in enumerate(state.phases) if phase == Phase.DECIDED}


class Model:
    def __init__(self, steps: list[str], others: list[str], rules: set[Rule], is_provisional: bool):
        self.steps = steps
        self.others = others
        self.rules = rules
        self.is_provisional = is_provisional

    def list_successors(self, state: State) -> Iterator[State]:
        for other in range(len(self.others)):
            yield from self.advance_other(state, other)
        length = len(state.commit_order)
        if state.snapshot is None:
            yield state._replace(snapshot=frozenset(state.commit_order),
                                 arrival=None if self.is_provisional else length)
        elif state.arrival is None:
            yield state._replace(arrival=length)
        elif state.step_count < len(self.steps):
            yield from self.advance_call(state)

    def is_lock_free(self, state: State) -> bool:
        return not state.has_lock and all(
            state.phases[holder] >= (Phase.PREPARED if "!" in self.others[holder]
                                     else Phase.DECIDED)
            for holder in state.holders)

    def advance_other(self, state: State, other: int) -> Iterator[State]:
        phase = state.phases[other]
        if phase == Phase.DECIDED:
            return
        if phase == Phase.NOT_STARTED and set("ak") & set(self.others[other]):
            if not self.is_lock_free(state):
                return
            state = state._replace(holders=(*state.holders, other))
        if phase == Phase.PREPARED:
            if other in state.holders and not set(state.commit_order).issuperset(
                    state.holders[:state.holders.index(other)]):
                return
            state = state._replace(commit_order=(*state.commit_order, other))
        yield state._replace(
            phases=(*state.phases[:other], Phase(phase + 1), *state.phases[other + 1:]))

    def advance_call(self, state: State) -> Iterator[State]:
        finished = state._replace(step_count=state.step_count + 1, is_reading=False)
        if self.steps[state.step_count] == "lock":
            if self.is_lock_free(state):
                yield finished._replace(has_lock=True)
        elif not state.is_reading:
            yield state._replace(is_reading=True)
        elif not self.is_validated(state) or self.is_read_valid(state):
            yield finished._replace(read_snapshots=(*state.read_snapshots, state.snapshot))
        else:
            yield state._replace(snapshot=state.snapshot | list_decided(state), has_restarted=True,
                                 is_reading=False)

    def is_validated(self, state: State) -> bool:
        if state.has_lock:
            return Rule.READ_AFTER_LOCK_IS_VALIDATED in self.rules
        return self.is_provisional and Rule.PROVISIONAL_READ_IS_VALIDATED in self.rules

    def is_read_valid(self, state: State) -> bool:
        if (state.has_lock and Rule.VALIDATION_AWAITS_PREDECESSORS in self.rules
                and any(state.phases[holder] != Phase.DECIDED for holder in state.holders)):
            return False
        min_phase = Phase.PREPARED if Rule.PREPARED_VERSIONS_COUNT in self.rules else Phase.DECIDED
        visible = state.snapshot
        if state.has_restarted and Rule.SKIPPED_WRITER_STAYS_INVISIBLE not in self.rules:
            visible |= list_decided(state)
        return all(other in visible for other, rows in enumerate(self.others)
                   if "b" in rows and state.phases[other] >= min_phase)

    def is_explained(self, state: State) -> bool:
        """Requires that all transactions which the call has seen have committed."""
        order = state.commit_order
        assert state.arrival is not None
        length = state.arrival
        writers = {other for other, rows in enumerate(self.others) if "b" in rows}
        read_snapshots = iter(state.read_snapshots)
        for step in self.steps:
            if step == "lock":
                length = max([length, *(order.index(holder) + 1 for holder in state.holders)])
                continue
            seen_writers = writers & next(read_snapshots)
            length = max([length, *(order.index(other) + 1 for other in seen_writers)])
            if writers.intersection(order[:length]) != seen_writers:
                return False
        return True


def search_states(steps: str, others: str, rules: set[Rule],
                  is_provisional: bool = False) -> tuple[bool, int]:
    """Returns whether all committed calls are explained, and the number of such final states."""
    model = Model(steps.split(), others.split(), rules, is_provisional)
    queue = deque([State((Phase.NOT_STARTED,) * len(model.others))])
    states = set(queue)
    commit_count = 0
    while queue:
        state = queue.popleft()
        if state.step_count == len(model.steps) and set(state.holders) <= set(state.commit_order):
            commit_count += 1
            if not model.is_explained(state):
                return False, commit_count
        successors = set(model.list_successors(state)) - states
        queue.extend(successors)
        states |= successors
    return True, commit_count
