#!/usr/bin/python3
"""A model of a group whose voters change between three and two, and a search of its states.

It is the design of journal/membership-model.md; voter_removal.py is the implemented case. An absent
member leaves the voters, and a non-voter is seeded and then added. Any member can restart with its
current, an old or an empty disk, and cannot tell which.

An election, an append with its acknowledgement, and the collection of the peers' reports are one
step each, with any subset of the members. The other members are thus paused, down or cut off.
The arguments are the fields of `Limits`.
"""

import enum
import itertools
import sys
from collections import deque
from collections.abc import Iterable, Iterator
from typing import NamedTuple


class Rule(enum.Enum):
    # A change is pending for a member until it knows that the change's entry is committed.
    PENDING_CHANGE_COMMITS_WITH_BOTH_QUORUMS = enum.auto()
    PENDING_CHANGE_ELECTS_WITH_BOTH_QUORUMS = enum.auto()
    PENDING_CHANGE_AWAITS_BOTH_VOTER_SETS = enum.auto()
    AWAITED_VOTERS_COME_FROM_THE_NEWEST_LOG = enum.auto()
    RECOVERING_VOTE_NEEDS_ALL_VOTERS = enum.auto()
    CHANGE_FOLLOWS_A_COMMIT_OF_ITS_TERM = enum.auto()
    ONE_CHANGE_IS_PENDING_AT_MOST = enum.auto()


class Limits(NamedTuple):
    member_count: int  # The first three are the initial voters.
    election_count: int
    change_count: int
    restart_count: int
    write_count: int = 0


Voters = frozenset[int]


class Entry(NamedTuple):
    term: int
    voters: Voters | None = None  # Set in a change.


Log = tuple[Entry, ...]


class Phase(enum.IntEnum):
    AWAITS_REPORTS = 0  # It only reports its own term and log.
    RECOVERING = 1
    STANDBY = 2
    PRIMARY = 3


class Member(NamedTuple):
    phase: Phase
    term: int = 0
    log: Log = ()
    commit_index: int = 0
    # Of a primary: the uncommitted (member, index) pairs. They outlive that member's restart.
    acknowledgements: frozenset[tuple[int, int]] = frozenset()

    def get_position(self) -> tuple[int, int]:
        return (self.log[-1].term if self.log else 0, len(self.log))

    def list_voter_sets(self, includes_previous: bool) -> list[Voters]:
        """Returns the latest voters, after the previous ones if their change is pending."""
        changes = [(index, entry.voters) for index, entry in enumerate(self.log, 1) if entry.voters]
        is_pending = len(changes) > 1 and changes[-1][0] > self.commit_index
        return [voters for _, voters in changes[-2 if is_pending and includes_previous else -1:]]


class State(NamedTuple):
    members: tuple[Member, ...]
    remaining: Limits
    committed_log: Log
    written_logs: frozenset[Log]  # Each log that a primary has had.
    elected_terms: frozenset[int] = frozenset({1})
    # The fault model: no other member loses data until this one has recovered.
    data_loss_index: int | None = None
    violation: str | None = None

    def set_member(self, index: int, member: Member) -> "State":
        has_recovered = index == self.data_loss_index and member.phase >= Phase.STANDBY
        # Of a standby's commit index, only the changes that it covers have an effect.
        while (member.phase != Phase.PRIMARY and member.commit_index > 0
               and not member.log[member.commit_index - 1].voters):
            member = member._replace(commit_index=member.commit_index - 1)
        state = self._replace(
            members=(*self.members[:index], member, *self.members[index + 1:]),
            written_logs=self.written_logs | {member.log},
            data_loss_index=None if has_recovered else self.data_loss_index)
        return state if self.remaining.restart_count > 0 else state.clear_restart_fields()

    def clear_restart_fields(self) -> "State":
        return self._replace(written_logs=frozenset(), data_loss_index=None)

    def consume(self, limit_name: str) -> "State":
        count = getattr(self.remaining, limit_name)
        return self._replace(remaining=self.remaining._replace(**{limit_name: count - 1}))


def create_initial_state(limits: Limits) -> State:
    log = (Entry(1, frozenset(range(3))),)
    members = [Member(phase, 1, log, 1) for phase in (Phase.PRIMARY, Phase.STANDBY, Phase.STANDBY)]
    members += [Member(Phase.AWAITS_REPORTS)] * (limits.member_count - 3)
    return State(tuple(members), limits, log, frozenset({(), log}))


def list_subsets(index: int, peers: Iterable[int]) -> Iterator[Voters]:
    """Yields each set of `index` and at least one of `peers`."""
    others = [peer for peer in peers if peer != index]
    for size in range(1, len(others) + 1):
        for subset in itertools.combinations(others, size):
            yield frozenset({index, *subset})


def get_common_length(left: Log, right: Log) -> int:
    return sum(1 for _ in itertools.takewhile(lambda pair: pair[0] == pair[1], zip(left, right)))


Step = tuple[str, State]


class Model:
    def __init__(self, rules: set[Rule]) -> None:
        self.rules = rules

    def list_steps(self, state: State, running: Voters) -> Iterator[Step]:
        for index in sorted(running):
            phase = state.members[index].phase
            if phase == Phase.PRIMARY:
                yield from self.list_proposals(state, index)
                yield from self.list_appends(state, index, running)
            if phase == Phase.AWAITS_REPORTS:
                yield from self.list_report_collections(state, index, running)
            elif state.remaining.election_count > 0:
                yield from self.list_elections(state, index, running)
            if state.remaining.restart_count > 0:
                yield from list_restarts(state.consume("restart_count"), index)

    def list_proposals(self, state: State, index: int) -> Iterator[Step]:
        primary = state.members[index]

        def append_entry(voters: Voters | None) -> State:
            log = (*primary.log, Entry(primary.term, voters))
            return state.set_member(index, primary._replace(log=log))

        if state.remaining.write_count > 0:
            yield f"{index} writes", append_entry(None).consume("write_count")
        *previous_sets, voters = primary.list_voter_sets(includes_previous=True)
        has_committed = any(entry.term == primary.term
                            for entry in primary.log[:primary.commit_index])
        if (state.remaining.change_count == 0
                or (previous_sets and Rule.ONE_CHANGE_IS_PENDING_AT_MOST in self.rules)
                or (not has_committed and Rule.CHANGE_FOLLOWS_A_COMMIT_OF_ITS_TERM in self.rules)):
            return
        for other in range(len(state.members)):
            if other != index and len(voters ^ {other}) in (2, 3):
                yield (f"{index} {'removes' if other in voters else 'adds'} {other}",
                       append_entry(voters ^ {other}).consume("change_count"))

    def list_appends(self, state: State, index: int, running: Voters) -> Iterator[Step]:
        """A non-voter gets the log too, which stands for its seeding."""
        primary = state.members[index]
        for other in sorted(running - {index}):
            standby = state.members[other]
            if standby.phase == Phase.AWAITS_REPORTS or standby.term > primary.term:
                continue
            commit_index = max(standby.commit_index, primary.commit_index)
            successor = state.set_member(
                other, Member(Phase.STANDBY, primary.term, primary.log, commit_index))
            successor = self.record_acknowledgement(successor, index, other)
            yield f"{index} appends to {other}", successor

    def record_acknowledgement(self, state: State, index: int, other: int) -> State:
        primary = state.members[index]
        flushed_indexes = dict(primary.acknowledgements)
        flushed_indexes[index] = flushed_indexes[other] = len(primary.log)
        voter_sets = primary.list_voter_sets(
            Rule.PENDING_CHANGE_COMMITS_WITH_BOTH_QUORUMS in self.rules)
        commit_index = min(sorted(flushed_indexes.get(voter, 0) for voter in voters)[-2]
                           for voters in voter_sets)
        commit_index = max(commit_index, primary.commit_index)
        log = primary.log[:commit_index]
        if get_common_length(log, state.committed_log) < min(len(log), len(state.committed_log)):
            return state._replace(violation="two entries are committed at one index")
        acknowledgements = frozenset(
            (voter, flushed_index) for voter, flushed_index in flushed_indexes.items()
            if voter != index and flushed_index > commit_index
            and any(voter in voters for voters in voter_sets))
        primary = primary._replace(commit_index=commit_index, acknowledgements=acknowledgements)
        return state.set_member(index, primary)._replace(
            committed_log=max(log, state.committed_log, key=len))

    def list_report_collections(self, state: State, index: int, running: Voters) -> Iterator[Step]:
        member = state.members[index]
        for reporters in list_subsets(index, running):
            reports = [state.members[reporter] for reporter in sorted(reporters)]
            source = max(reports, key=lambda report: (report.get_position(), report.commit_index))
            if Rule.AWAITED_VOTERS_COME_FROM_THE_NEWEST_LOG not in self.rules and member.log:
                source = member
            voter_sets = source.list_voter_sets(
                Rule.PENDING_CHANGE_AWAITS_BOTH_VOTER_SETS in self.rules)
            if voter_sets and all(voters <= reporters for voters in voter_sets):
                term = max(report.term for report in reports)
                yield (f"{index} has the reports of {sorted(reporters - {index})}",
                       state.set_member(index, member._replace(phase=Phase.RECOVERING, term=term)))

    def list_elections(self, state: State, index: int, running: Voters) -> Iterator[Step]:
        candidate = state.members[index]
        voter_sets = candidate.list_voter_sets(
            Rule.PENDING_CHANGE_ELECTS_WITH_BOTH_QUORUMS in self.rules)
        if not voter_sets or index not in voter_sets[-1]:
            return
        supporters = [other for other in running & frozenset().union(*voter_sets)
                      if state.members[other].phase != Phase.AWAITS_REPORTS
                      and state.members[other].get_position() <= candidate.get_position()]
        for votes in list_subsets(index, supporters):
            if all(self.is_election_quorum(state, votes, voters) for voters in voter_sets):
                yield (f"{index} is elected by {sorted(votes - {index})}",
                       elect_primary(state.consume("election_count"), index, votes))

    def is_election_quorum(self, state: State, votes: Voters, voters: Voters) -> bool:
        counted_votes = [voter for voter in votes & voters
                         if state.members[voter].phase >= Phase.STANDBY
                         or Rule.RECOVERING_VOTE_NEEDS_ALL_VOTERS not in self.rules]
        return voters <= votes or len(counted_votes) >= 2


def elect_primary(state: State, index: int, votes: Voters) -> State:
    candidate = state.members[index]
    term = 1 + max(state.members[voter].term for voter in votes)
    if term in state.elected_terms:
        return state._replace(violation="a term has two primaries")
    if get_common_length(candidate.log, state.committed_log) < len(state.committed_log):
        return state._replace(violation="a primary lacks a committed entry")
    for voter in votes - {index}:
        member = state.members[voter]
        state = state.set_member(voter, Member(
            min(member.phase, Phase.STANDBY), term, member.log, member.commit_index))
    return state._replace(elected_terms=state.elected_terms | {term}).set_member(index, Member(
        Phase.PRIMARY, term, (*candidate.log, Entry(term)), candidate.commit_index))


def list_restarts(state: State, index: int) -> Iterator[Step]:
    """An old disk has any log of the member's or an earlier term, also one that it never had."""
    member = state.members[index]
    yield f"{index} restarts", state.set_member(
        index, Member(Phase.AWAITS_REPORTS, member.term, member.log, member.commit_index))
    if state.data_loss_index not in (None, index):
        return
    for log in sorted(state.written_logs, key=repr):
        term = log[-1].term if log else 0
        is_later = len(log) > len(member.log) == get_common_length(log, member.log)
        if term > member.term or is_later:
            continue
        commit_index = min(member.commit_index, get_common_length(log, member.log))
        old_member = Member(Phase.AWAITS_REPORTS, term, log, commit_index)
        yield (f"{index} restarts with {len(log)} entries through term {term}",
               state._replace(data_loss_index=index).set_member(index, old_member))


class SearchResult(NamedTuple):
    violation: str | None
    trace: list[str]  # A shortest one that ends in the violation.
    states: set[State]


def search_states(initial: State, rules: set[Rule], running: Voters | None = None) -> SearchResult:
    """Only the members of `running`, by default all, take part in a step."""
    model = Model(rules)
    running = running or frozenset(range(len(initial.members)))
    predecessors: dict[State, Step | None] = {initial: None}
    queue = deque([initial])
    while queue:
        state = queue.popleft()
        for description, successor in model.list_steps(state, running):
            if successor in predecessors:
                continue
            predecessors[successor] = (description, state)
            queue.append(successor)
            if successor.violation:
                trace, step = [], predecessors[successor]
                while step:
                    trace.insert(0, step[0])
                    step = predecessors[step[1]]
                return SearchResult(successor.violation, trace, set(predecessors))
    return SearchResult(None, [], set(predecessors))


if __name__ == "__main__":
    result = search_states(create_initial_state(Limits(*map(int, sys.argv[1:]))), set(Rule))
    print(f"{len(result.states)} states", *result.trace, sep="\n")
    sys.exit(result.violation)
