#!/usr/bin/python3
"""A model of a conditional commit, and an exhaustive search of its states.

One transaction writes on two groups, whose primaries of term 1 queue its prepare at index 1. Each
group can fail over to term 3, also through a term 2 that is never registered, and its deposed
primary keeps serving. Any message can be delayed, the coordinator can crash or lose its links, its
session can expire, and a reader takes a snapshot at any time.
"""

import enum
import sys
from collections import deque
from collections.abc import Iterator
from typing import Any, NamedTuple


class Rule(enum.Enum):
    READER_MEETS_QUEUED_PREPARE = enum.auto()
    QUEUED_PREPARE_CAN_COMMIT = enum.auto()
    VOTE_OUTLIVES_ITS_LINK = enum.auto()
    ACKNOWLEDGEMENT_FOLLOWS_NOTICES = enum.auto()
    ABORT_GOES_THROUGH_MANAGER = enum.auto()
    EXPIRY_KEEPS_CONDITIONAL_COMMIT = enum.auto()
    OUTCOME_AWAITS_CONDITIONS = enum.auto()
    REGISTRATION_ENDS_TERM = enum.auto()
    LATE_COMMIT_CHECKS_ENDED_TERM = enum.auto()
    TERM_END_IGNORES_EMPTY_ENTRIES = enum.auto()
    HEARTBEATS_CONFIRM = enum.auto()


class Entry(enum.Enum):
    """What the group's log has committed at index 1."""

    NONE = enum.auto()
    PREPARE = enum.auto()
    EMPTY = enum.auto()  # The first entry of term 2.
    OTHER = enum.auto()  # An entry of term 3.


class Outcome(enum.Enum):
    IN_FLIGHT = enum.auto()
    CONDITIONAL = enum.auto()
    COMMITTED = enum.auto()
    ABORTED = enum.auto()


class Phase(enum.Enum):
    COLLECTING_VOTES = enum.auto()
    COMMIT_SENT = enum.auto()
    ABORT_SENT = enum.auto()
    ACKNOWLEDGED = enum.auto()
    ENDED = enum.auto()  # It has crashed, or has aborted the transaction on the groups.


class Group(NamedTuple):
    has_voted: bool = False
    entry: Entry = Entry.NONE
    is_applied: bool = False  # By the primary of term 1, which then sends its notice.
    is_discarded: bool = False  # By that primary.
    has_failed_over: bool = False
    term_end: int | None = None  # Once term 3 is registered.


class Snapshot(NamedTuple):
    is_finished: bool
    uses_new_primaries: tuple[bool, ...]


class State(NamedTuple):
    groups: tuple[Group, ...] = (Group(), Group())
    phase: Phase = Phase.COLLECTING_VOTES
    is_commit_sent: bool = False
    is_abort_sent: bool = False
    is_confirmation_sent: bool = False
    is_accepted: bool = False
    outcome: Outcome = Outcome.IN_FLIGHT
    conditions: frozenset[int] = frozenset()
    snapshot: Snapshot | None = None
    # Whether the transaction has committed, according to each client, query and read so far.
    claims: frozenset[bool] = frozenset()

    def update_group(self, index: int, **changes: Any) -> "State":
        groups = list(self.groups)
        groups[index] = groups[index]._replace(**changes)
        return self._replace(groups=tuple(groups))

    def add_claim(self, is_committed: bool) -> "State":
        return self._replace(claims=self.claims | {is_committed})

    def decide(self, outcome: Outcome) -> "State":
        return self._replace(outcome=outcome, conditions=frozenset())


class Model(NamedTuple):
    rules: set[Rule]

    def list_progress(self, state: State) -> Iterator[State]:
        """Yields the steps that need neither the coordinator nor a fault."""
        for index, group in enumerate(state.groups):
            if group.has_voted and group.entry == Entry.NONE and not group.has_failed_over:
                yield state.update_group(index, entry=Entry.PREPARE)
            if group.entry == Entry.PREPARE and not group.has_failed_over:
                yield state.update_group(index, is_applied=True)
            if group.has_failed_over and group.term_end is None:
                yield self.register_primary(state, index)
        if state.outcome == Outcome.IN_FLIGHT:
            yield state.decide(Outcome.ABORTED)  # The session expires.
        if state.outcome == Outcome.CONDITIONAL:
            if Rule.EXPIRY_KEEPS_CONDITIONAL_COMMIT not in self.rules:
                yield state.decide(Outcome.ABORTED)
            if Rule.HEARTBEATS_CONFIRM in self.rules and all(
                    state.groups[index].is_applied for index in state.conditions):
                yield state.decide(Outcome.COMMITTED)

    def register_primary(self, state: State, index: int) -> State:
        entry = state.groups[index].entry
        counts_empty_entry = Rule.TERM_END_IGNORES_EMPTY_ENTRIES not in self.rules
        term_end = int(entry == Entry.PREPARE or (entry == Entry.EMPTY and counts_empty_entry))
        state = state.update_group(index, term_end=term_end,
                                   entry=Entry.OTHER if entry == Entry.NONE else entry)
        if state.outcome != Outcome.CONDITIONAL or Rule.REGISTRATION_ENDS_TERM not in self.rules:
            return state
        return remove_ended_conditions(state)

    def list_faults(self, state: State) -> Iterator[State]:
        for index, group in enumerate(state.groups):
            if not group.has_failed_over:
                entries = [group.entry] + [Entry.EMPTY] * (group.entry == Entry.NONE)
                for entry in entries:
                    yield state.update_group(index, has_failed_over=True, entry=entry)
            if (group.has_voted and not group.is_applied
                    and Rule.VOTE_OUTLIVES_ITS_LINK not in self.rules):
                yield state.update_group(index, is_discarded=True)
        if state.phase != Phase.ACKNOWLEDGED:
            yield state._replace(phase=Phase.ENDED)

    def list_coordinator_steps(self, state: State) -> Iterator[State]:
        if state.phase == Phase.COLLECTING_VOTES:
            for index, group in enumerate(state.groups):
                # A deposed primary votes too, but replicates nothing.
                if not group.has_voted:
                    yield state.update_group(index, has_voted=True)
            if all(group.has_voted for group in state.groups):
                yield state._replace(phase=Phase.COMMIT_SENT, is_commit_sent=True)
        elif state.phase == Phase.COMMIT_SENT and state.is_accepted:
            if (Rule.ACKNOWLEDGEMENT_FOLLOWS_NOTICES not in self.rules
                    or all(group.is_applied for group in state.groups)):
                yield state._replace(phase=Phase.ACKNOWLEDGED,
                                     is_confirmation_sent=True).add_claim(True)
            # A link has closed, or the client has cancelled.
            if Rule.ABORT_GOES_THROUGH_MANAGER in self.rules:
                yield state._replace(phase=Phase.ABORT_SENT, is_abort_sent=True)
            else:
                yield state._replace(phase=Phase.ENDED).add_claim(False)

    def list_manager_steps(self, state: State) -> Iterator[State]:
        if state.is_commit_sent and state.outcome == Outcome.IN_FLIGHT:
            state = state._replace(outcome=Outcome.CONDITIONAL,
                                   conditions=frozenset(range(len(state.groups))))
            if Rule.LATE_COMMIT_CHECKS_ENDED_TERM in self.rules:
                state = remove_ended_conditions(state)
            yield state._replace(is_accepted=state.outcome != Outcome.ABORTED)
        elif state.outcome == Outcome.CONDITIONAL:
            if state.is_abort_sent:
                yield state.decide(Outcome.ABORTED)
            if state.is_confirmation_sent:
                yield state.decide(Outcome.COMMITTED)
            if Rule.OUTCOME_AWAITS_CONDITIONS not in self.rules:
                yield state.add_claim(True)

    def list_reads(self, state: State) -> Iterator[State]:
        if state.snapshot is None:
            yield state._replace(snapshot=Snapshot(
                state.outcome != Outcome.IN_FLIGHT,
                tuple(group.term_end is not None for group in state.groups)))
        elif state.snapshot.is_finished:
            for group, uses_new_primary in zip(state.groups, state.snapshot.uses_new_primaries):
                is_visible = self.read_version(state, group, uses_new_primary)
                if is_visible is not None:
                    yield state.add_claim(is_visible)

    def read_version(self, state: State, group: Group, uses_new_primary: bool) -> bool | None:
        """Returns whether the read sees the write, or None if it waits for the decision."""
        if uses_new_primary:
            has_version = can_commit = group.entry == Entry.PREPARE
        else:
            has_version = group.has_voted and not group.is_discarded and (
                group.is_applied or Rule.READER_MEETS_QUEUED_PREPARE in self.rules)
            can_commit = group.is_applied or Rule.QUEUED_PREPARE_CAN_COMMIT in self.rules
        if not has_version or state.outcome == Outcome.ABORTED:
            return False
        is_decided = state.outcome == Outcome.COMMITTED or state.phase == Phase.ACKNOWLEDGED
        return can_commit if is_decided else None

    def find_violation(self, state: State) -> str | None:
        is_decided = state.outcome in (Outcome.COMMITTED, Outcome.ABORTED)
        claims = state.claims | ({state.outcome == Outcome.COMMITTED} if is_decided else set())
        if True in claims and any(group.entry != Entry.PREPARE for group in state.groups):
            return "a commit is not replicated"
        if len(claims) > 1:
            return "the transaction has two outcomes"
        if not is_decided and all(other == state for other in self.list_progress(state)):
            return "the outcome never settles"
        return None


def remove_ended_conditions(state: State) -> State:
    term_ends = {index: state.groups[index].term_end for index in state.conditions}
    if 0 in term_ends.values():
        return state.decide(Outcome.ABORTED)
    conditions = frozenset(index for index, term_end in term_ends.items() if term_end is None)
    return state._replace(conditions=conditions) if conditions else state.decide(Outcome.COMMITTED)


def search_states(rules: set[Rule]) -> tuple[str | None, set[State]]:
    """Returns the first violation, or None, and the states that were reached."""
    model = Model(rules)
    queue = deque([State()])
    states = set(queue)
    while queue:
        state = queue.popleft()
        if violation := model.find_violation(state):
            return violation, states
        for list_steps in (model.list_progress, model.list_faults, model.list_coordinator_steps,
                           model.list_manager_steps, model.list_reads):
            for successor in list_steps(state):
                if successor not in states:
                    states.add(successor)
                    queue.append(successor)
    return None, states


if __name__ == "__main__":
    first_violation, reached_states = search_states(set(Rule))
    print(f"{len(reached_states)} states")
    sys.exit(first_violation)
