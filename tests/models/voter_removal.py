#!/usr/bin/python3
"""A model of src/replication/raft_voters.cc, and a search of its states.

It specializes membership.py to three members whose entries carry the voters. Unlike there, each
report and each vote is a step of its own, so both can be outdated when they count. The arguments
are the fields of `Limits`.
"""

import enum
import sys
from collections import deque
from collections.abc import Iterator
from typing import NamedTuple

MEMBERS = range(3)


class Rule(enum.Enum):
    NON_VOTER_GETS_ONLY_COMMITTED_ENTRIES = enum.auto()
    NON_VOTER_NEVER_CAMPAIGNS = enum.auto()
    JOINT_STATE_ELECTS_WITH_BOTH_QUORUMS = enum.auto()
    JOINT_STATE_AWAITS_BOTH_PEERS = enum.auto()
    CHANGE_FOLLOWS_THE_COMMIT_OF_THE_PREVIOUS_ONE = enum.auto()


class Limits(NamedTuple):
    campaign_count: int
    change_count: int  # Of entries. A removal and a return each take two.
    restart_count: int
    write_count: int = 0


class Entry(NamedTuple):
    term: int
    non_voter: int = -1
    is_joint: bool = False


Log = tuple[Entry, ...]


def get_position(log: Log) -> tuple[int, int, Entry]:
    return (log[-1].term, len(log), log[-1]) if log else (0, 0, Entry(0))


class Member(NamedTuple):
    term: int
    log: Log
    commit_index: int = 0  # Of a primary.
    is_primary: bool = False
    is_recovering: bool = False
    # Until it has learned the terms: the peers that have reported, and the most current position.
    reports: tuple[frozenset[int], tuple[int, int, Entry]] | None = None
    # Of a candidate: the peers that can still receive its request, and (voter, is_recovering).
    requests: frozenset[int] = frozenset()
    votes: frozenset[tuple[int, bool]] = frozenset()

    def enter_term(self, term: int) -> "Member":
        if term <= self.term:
            return self
        return Member(term, self.log, is_recovering=self.is_recovering, reports=self.reports)


class State(NamedTuple):
    members: tuple[Member, ...]
    remaining: Limits
    committed_log: Log
    old_disks: frozenset[tuple[int, int, Log]]  # Each (member, term, log) that has existed.
    elected_terms: frozenset[int] = frozenset({1})
    data_loss_index: int | None = None  # No other member loses data until this one has recovered.
    violation: str | None = None

    def set_member(self, index: int, member: Member) -> "State":
        state = self._replace(members=(*self.members[:index], member, *self.members[index + 1:]))
        if self.remaining.restart_count == 0:
            return state._replace(old_disks=frozenset(), data_loss_index=None)
        has_recovered = index == self.data_loss_index and not member.is_recovering
        return state._replace(old_disks=self.old_disks | {(index, member.term, member.log)},
                              data_loss_index=None if has_recovered else self.data_loss_index)

    def consume(self, limit_name: str) -> "State":
        count = getattr(self.remaining, limit_name)
        return self._replace(remaining=self.remaining._replace(**{limit_name: count - 1}))


def create_initial_state(limits: Limits) -> State:
    log = (Entry(1),)
    members = (Member(1, log, 1, is_primary=True), Member(1, log), Member(1, log))
    disks = frozenset((index, *disk) for index in MEMBERS for disk in ((0, ()), (1, log)))
    return State(members, limits, log, disks)


Step = tuple[str, State]


class Model:
    def __init__(self, rules: set[Rule]) -> None:
        self.rules = rules

    def list_steps(self, state: State) -> Iterator[Step]:
        for index, member in enumerate(state.members):
            peers = [peer for peer in MEMBERS if peer != index]
            if member.reports is not None:
                for peer in peers:
                    yield f"{index} hears {peer}", self.receive_report(state, index, peer)
            elif member.is_primary:
                yield from self.list_proposals(state, index)
                for peer in peers:
                    yield f"{index} appends to {peer}", self.append_entries(state, index, peer)
            else:
                yield from self.list_campaigns(state, index)
            for peer in sorted(member.requests):
                yield f"{peer} answers candidate {index}", self.request_vote(state, index, peer)
            if state.remaining.restart_count > 0:
                yield from list_restarts(state.consume("restart_count"), index)

    def receive_report(self, state: State, index: int, peer: int) -> State:
        member, reporter = state.members[index], state.members[peer]
        assert member.reports is not None
        reporters = member.reports[0] | {peer}
        position = max(member.reports[1], get_position(reporter.log))
        last = position[2]
        awaited = set(MEMBERS) - reporters - {index}
        if not last.is_joint or Rule.JOINT_STATE_AWAITS_BOTH_PEERS not in self.rules:
            awaited.discard(last.non_voter)
        # The reporter has thus seen the new incarnation, and drops the vote of the earlier one.
        votes = frozenset(vote for vote in reporter.votes if vote[0] != index)
        return state.set_member(peer, reporter._replace(votes=votes)).set_member(
            index, member.enter_term(reporter.term)._replace(
                reports=(reporters, position) if awaited else None))

    def list_proposals(self, state: State, index: int) -> Iterator[Step]:
        primary = state.members[index]
        last = primary.log[-1]

        def append_entry(entry: Entry, limit_name: str) -> State:
            return state.consume(limit_name).set_member(
                index, primary._replace(log=(*primary.log, entry)))

        if state.remaining.write_count > 0:
            yield f"{index} writes", append_entry(last, "write_count")
        if state.remaining.change_count == 0 or (
                primary.log[:primary.commit_index][-1:] != (last,)
                and Rule.CHANGE_FOLLOWS_THE_COMMIT_OF_THE_PREVIOUS_ONE in self.rules):
            return
        if last.non_voter < 0:
            entries = [Entry(last.term, peer, True) for peer in MEMBERS if peer != index]
        else:
            entries = [last._replace(is_joint=not last.is_joint)]
            entries += [Entry(last.term)] if last.is_joint else []
        for entry in entries:
            yield f"{index} proposes {entry}", append_entry(entry, "change_count")

    def append_entries(self, state: State, index: int, peer: int) -> State:
        primary, standby = state.members[index], state.members[peer]
        if standby.reports is not None or standby.term > primary.term:
            return state
        length = 0
        while length < len(primary.log) and (
                length < primary.commit_index or primary.log[length].non_voter != peer
                or standby.log[:length + 1] == primary.log[:length + 1]
                or Rule.NON_VOTER_GETS_ONLY_COMMITTED_ENTRIES not in self.rules):
            length += 1
        log = primary.log[:length]
        state = state.set_member(peer, Member(
            primary.term, standby.log if standby.log[:length] == log else log,
            is_recovering=standby.is_recovering and length < len(primary.log)))
        if length <= primary.commit_index or log[-1].term != primary.term:
            return state
        if log[:len(state.committed_log)] != state.committed_log[:length]:
            return state._replace(violation="two entries are committed at one index")
        return state.set_member(index, primary._replace(commit_index=length))._replace(
            committed_log=max(log, state.committed_log, key=len))

    def list_campaigns(self, state: State, index: int) -> Iterator[Step]:
        member = state.members[index]
        if state.remaining.campaign_count == 0 or not member.log or (
                member.log[-1].non_voter == index and Rule.NON_VOTER_NEVER_CAMPAIGNS in self.rules):
            return
        # A pre-vote can have brought it the term of any peer.
        for term in sorted({max(member.term, other.term) + 1 for other in state.members}):
            candidate = member.enter_term(term)._replace(requests=frozenset(MEMBERS) - {index})
            yield (f"{index} campaigns in term {term}",
                   state.consume("campaign_count").set_member(index, candidate))

    def request_vote(self, state: State, index: int, peer: int) -> State:
        """A member counts as having voted in its current term."""
        candidate, voter = state.members[index], state.members[peer]
        if voter.reports is not None or voter.term >= candidate.term:
            return state
        state = state.set_member(peer, voter.enter_term(candidate.term))
        if get_position(voter.log) > get_position(candidate.log):
            return state
        candidate = candidate._replace(requests=candidate.requests - {peer},
                                       votes=candidate.votes | {(peer, voter.is_recovering)})
        if not self.has_won_election(candidate, index):
            return state.set_member(index, candidate)
        if candidate.term in state.elected_terms:
            return state._replace(violation="a term has two primaries")
        if candidate.log[:len(state.committed_log)] != state.committed_log:
            return state._replace(violation="a primary lacks a committed entry")
        last = candidate.log[-1]
        implied_commit_index = max(
            (position for position, entry in enumerate(candidate.log, 1) if entry[1:] != last[1:]
             and candidate.log[position - 2:position - 1] != (entry,)), default=0)
        primary = Member(candidate.term, (*candidate.log, last._replace(term=candidate.term)),
                         implied_commit_index, is_primary=True)
        return state._replace(elected_terms=state.elected_terms | {candidate.term}).set_member(
            index, primary)

    def has_won_election(self, candidate: Member, index: int) -> bool:
        votes = dict(candidate.votes) | {index: candidate.is_recovering}
        last = candidate.log[-1]
        if last.non_voter >= 0:
            if not set(MEMBERS) - {last.non_voter} <= set(votes):
                return False
            if not last.is_joint or Rule.JOINT_STATE_ELECTS_WITH_BOTH_QUORUMS not in self.rules:
                return True
        return len(votes) == len(MEMBERS) or list(votes.values()).count(False) >= 2


def list_restarts(state: State, index: int) -> Iterator[Step]:
    member = state.members[index]
    # A request reaches only the incarnation that it was sent to.
    base = state._replace(members=tuple(other._replace(requests=other.requests - {index})
                                        for other in state.members))
    for owner, term, log in sorted(state.old_disks):
        loses_data = (term, log) != (member.term, member.log)
        if owner != index or (loses_data and state.data_loss_index not in (None, index)):
            continue
        restarted = Member(term, log, is_recovering=True, reports=(frozenset(), get_position(log)))
        successor = base._replace(data_loss_index=index) if loses_data else base
        yield (f"{index} restarts in term {term} with {len(log)} entries",
               successor.set_member(index, restarted))


class SearchResult(NamedTuple):
    violation: str | None
    trace: list[str]  # A shortest one that ends in the violation.
    state_count: int


def search_states(limits: Limits, rules: set[Rule]) -> SearchResult:
    model, initial = Model(rules), create_initial_state(limits)
    predecessors: dict[State, Step | None] = {initial: None}
    queue = deque([initial])
    while queue:
        state = queue.popleft()
        for description, successor in model.list_steps(state):
            if successor in predecessors:
                continue
            predecessors[successor] = (description, state)
            queue.append(successor)
            if successor.violation:
                trace: list[str] = []
                step = predecessors[successor]
                while step:
                    trace.insert(0, step[0])
                    step = predecessors[step[1]]
                return SearchResult(successor.violation, trace, len(predecessors))
    return SearchResult(None, [], len(predecessors))


if __name__ == "__main__":
    result = search_states(Limits(*map(int, sys.argv[1:])), set(Rule))
    print(f"{result.state_count} states", *result.trace, sep="\n")
    sys.exit(result.violation)
