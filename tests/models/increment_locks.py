#!/usr/bin/python3
"""A model of the increment locks on one row, and a search of its states.

It shows that no committed value violates the constraint or a condition, that no update is lost,
and that a refusal follows from the committed value. `ordered_locks` covers the order of prepares on
several groups, in which an increment lock is a claim.

The value starts at 2 and must stay within 0 and 4. Arguments such as `+1 -2 -1>=2 =0` name the
transactions: increments, an increment with a condition on the old value, and a one-shot assignment.
"""

import enum
import sys
from collections import deque
from collections.abc import Iterator
from typing import NamedTuple

INITIAL_VALUE = 2
VALID_VALUES = range(5)


class Rule(enum.Enum):
    DEBIT_IGNORES_UNDECIDED_CREDITS = enum.auto()
    UNDECIDED_DEBITS_COUNT = enum.auto()
    UNDECIDED_CREDITS_COUNT = enum.auto()
    PREPARED_INCREMENTS_COUNT = enum.auto()
    CONDITION_LASTS_UNTIL_OUTCOME = enum.auto()
    UNCERTAIN_INCREMENT_LOCKS_EXCLUSIVELY = enum.auto()
    INCREMENT_AWAITS_CHAINED_ASSIGNMENT = enum.auto()
    ASSIGNMENT_AWAITS_INCREMENT_LOCKS = enum.auto()
    PREPARE_READS_END_OF_CHAIN = enum.auto()
    ABORT_ENDS_SUCCESSORS = enum.auto()


class Phase(enum.Enum):
    NOT_STARTED = enum.auto()
    INCREMENTING = enum.auto()
    AWAITING_EXCLUSIVE_LOCK = enum.auto()
    EXCLUSIVE = enum.auto()
    CHAINED = enum.auto()
    ENDED = enum.auto()


class Update(NamedTuple):
    operand: int
    is_assignment: bool
    min_value: int

    @staticmethod
    def parse(text: str) -> "Update":
        operation, _, min_value = text.partition(">=")
        return Update(int(operation.lstrip("=")), text[0] == "=", int(min_value or -sys.maxsize))

    def compute_result(self, value: int) -> int:
        return self.operand if self.is_assignment else value + self.operand

    def succeeds_on(self, value: int) -> bool:
        return value >= self.min_value and self.compute_result(value) in VALID_VALUES


class State(NamedTuple):
    phases: tuple[Phase, ...]
    value: int = INITIAL_VALUE
    chain: tuple[tuple[int, int], ...] = ()  # Transactions, with the values that they have written.
    violation: str | None = None

    def set_phase(self, transaction: int, phase: Phase) -> "State":
        return self._replace(
            phases=(*self.phases[:transaction], phase, *self.phases[transaction + 1:]))

    def list_transactions(self, *phases: Phase) -> list[int]:
        return [index for index, phase in enumerate(self.phases) if phase in phases]


class Model:
    def __init__(self, updates: list[Update], rules: set[Rule]) -> None:
        self.updates = updates
        self.rules = rules

    def list_successors(self, state: State) -> Iterator[State]:
        for transaction, phase in enumerate(state.phases):
            if phase == Phase.NOT_STARTED:
                yield from self.request_lock(state, transaction)
            elif phase == Phase.AWAITING_EXCLUSIVE_LOCK:
                yield from self.lock_exclusively(state, transaction)
            elif phase == Phase.INCREMENTING:
                yield self.join_chain(state, transaction)
            elif phase == Phase.EXCLUSIVE:
                yield self.commit(state, transaction,
                                  self.updates[transaction].compute_result(state.value))
            if phase in (Phase.INCREMENTING, Phase.EXCLUSIVE):
                yield state.set_phase(transaction, Phase.ENDED)
        if state.chain:
            yield self.commit(state._replace(chain=state.chain[1:]), *state.chain[0])
        for index in range(len(state.chain)):
            yield self.abort_chain_member(state, index)

    def request_lock(self, state: State, transaction: int) -> Iterator[State]:
        if state.list_transactions(Phase.EXCLUSIVE):
            return
        if self.updates[transaction].is_assignment:
            if not (state.list_transactions(Phase.INCREMENTING)
                    and Rule.ASSIGNMENT_AWAITS_INCREMENT_LOCKS in self.rules):
                yield self.join_chain(state, transaction)
        elif (Rule.INCREMENT_AWAITS_CHAINED_ASSIGNMENT in self.rules
              and any(self.updates[member].is_assignment for member, _ in state.chain)):
            return
        elif self.is_admitted(state, transaction):
            yield state.set_phase(transaction, Phase.INCREMENTING)
        elif Rule.UNCERTAIN_INCREMENT_LOCKS_EXCLUSIVELY in self.rules:
            yield state.set_phase(transaction, Phase.AWAITING_EXCLUSIVE_LOCK)
        else:
            yield self.refuse(state, transaction)

    def is_admitted(self, state: State, transaction: int) -> bool:
        phases = [Phase.INCREMENTING]
        if Rule.PREPARED_INCREMENTS_COUNT in self.rules:
            phases.append(Phase.CHAINED)
        holders = [holder for holder in state.list_transactions(*phases)
                   if not self.updates[holder].is_assignment]
        if not all(map(self.updates[transaction].succeeds_on, self.compute_range(state, holders))):
            return False
        return Rule.CONDITION_LASTS_UNTIL_OUTCOME not in self.rules or all(
            self.compute_range(state, list({transaction, *holders} - {holder}))[0]
            >= self.updates[holder].min_value for holder in holders)

    def compute_range(self, state: State, holders: list[int]) -> tuple[int, int]:
        amounts = [self.updates[holder].operand for holder in holders]
        debit = sum(amount for amount in amounts if amount < 0)
        credit = sum(amounts) - debit
        low = state.value + debit * (Rule.UNDECIDED_DEBITS_COUNT in self.rules)
        low += credit * (Rule.DEBIT_IGNORES_UNDECIDED_CREDITS not in self.rules)
        return low, max(low, state.value + credit * (Rule.UNDECIDED_CREDITS_COUNT in self.rules))

    def lock_exclusively(self, state: State, transaction: int) -> Iterator[State]:
        if not state.list_transactions(Phase.INCREMENTING, Phase.EXCLUSIVE, Phase.CHAINED):
            yield (state.set_phase(transaction, Phase.EXCLUSIVE)
                   if self.updates[transaction].succeeds_on(state.value)
                   else self.refuse(state, transaction))

    def refuse(self, state: State, transaction: int) -> State:
        if self.updates[transaction].succeeds_on(state.value):
            state = state._replace(violation="a false refusal")
        return state.set_phase(transaction, Phase.ENDED)

    def join_chain(self, state: State, transaction: int) -> State:
        reads_chain = state.chain and Rule.PREPARE_READS_END_OF_CHAIN in self.rules
        value = self.updates[transaction].compute_result(
            state.chain[-1][1] if reads_chain else state.value)
        return state.set_phase(transaction, Phase.CHAINED)._replace(
            chain=(*state.chain, (transaction, value)))

    def abort_chain_member(self, state: State, index: int) -> State:
        end = len(state.chain) if Rule.ABORT_ENDS_SUCCESSORS in self.rules else index + 1
        for member, _ in state.chain[index:end]:
            state = state.set_phase(member, Phase.ENDED)
        return state._replace(chain=state.chain[:index] + state.chain[end:])

    def commit(self, state: State, transaction: int, value: int) -> State:
        update = self.updates[transaction]
        violation = ("a wrong value" if value != update.compute_result(state.value)
                     else "a violated constraint" if value not in VALID_VALUES
                     else "a violated condition" if not update.succeeds_on(state.value) else None)
        return state.set_phase(transaction, Phase.ENDED)._replace(value=value, violation=violation)


def search_states(transactions: list[str], rules: set[Rule]) -> tuple[str | None, set[State]]:
    """Returns the first violation, or None, and the states that were reached."""
    model = Model([Update.parse(text) for text in transactions], rules)
    queue = deque([State((Phase.NOT_STARTED,) * len(transactions))])
    states = set(queue)
    while queue:
        state = queue.popleft()
        if state.violation:
            return state.violation, states
        successors = set(model.list_successors(state))
        if not successors and set(state.phases) != {Phase.ENDED}:
            return "a transaction waits for ever", states
        queue.extend(successors - states)
        states |= successors
    return None, states


if __name__ == "__main__":
    first_violation, reached_states = search_states(sys.argv[1:], set(Rule))
    print(f"{len(reached_states)} states")
    sys.exit(first_violation)
