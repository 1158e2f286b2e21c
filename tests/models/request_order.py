#!/usr/bin/python3
"""A model of whole transactions that all lock rows in ascending order, and a search of its states.

It shows that parallel requests cause no deadlock, and that a transaction runs at most three times.
`ordered_locks` covers what follows the last claim, so here a transaction then simply ends.

Each row is on its own group. Arguments such as `o01 u12 x012 i02` name the transactions and their
rows: `o` can be ordered, `u` must replace its claims by locks, `l` learns that only once it has all
its claims, `x` locks without claims, and `i` is interactive.
"""

import enum
import sys
from collections import deque
from collections.abc import Iterator
from typing import NamedTuple


class Rule(enum.Enum):
    INVERSION_ENDS_THE_ATTEMPT = enum.auto()
    AWAITED_CLAIM_IS_AN_INVERSION = enum.auto()
    RETRY_IS_SEQUENTIAL = enum.auto()
    LOCK_DOES_NOT_FOLLOW_A_LATER_CLAIM = enum.auto()


class Order(enum.IntEnum):
    PARALLEL = 0
    SEQUENTIAL_CLAIMS = 1
    SEQUENTIAL_LOCKS = 2


class Phase(enum.IntEnum):
    UNSENT = 0
    AWAITS_CLAIM = 1
    CLAIMED = 2
    AWAITS_LOCK = 3
    LOCKED = 4


class Transaction(NamedTuple):
    kind: str
    rows: tuple[int, ...]  # Empty once it has ended.
    phases: tuple[Phase, ...]
    order: Order
    retry_count: int = 0

    def set_phase(self, index: int, phase: Phase) -> "Transaction":
        return self._replace(phases=(*self.phases[:index], phase, *self.phases[index + 1:]))

    def get_phase(self, row: int) -> Phase:
        return self.phases[self.rows.index(row)] if row in self.rows else Phase.UNSENT


State = tuple[Transaction, ...]
MAX_RETRY_COUNT = 2


def are_conflicting(waiter: Phase, holder: Phase) -> bool:
    return ((waiter == Phase.AWAITS_LOCK and holder in (Phase.CLAIMED, Phase.LOCKED))
            or (waiter == Phase.AWAITS_CLAIM and holder == Phase.LOCKED))


class Model:
    def __init__(self, rules: set[Rule]) -> None:
        self.rules = rules

    def list_successors(self, state: State) -> Iterator[State]:
        for index, transaction in enumerate(state):
            others = state[:index] + state[index + 1:]
            for successor in self.advance(transaction, others):
                yield (*state[:index], successor, *state[index + 1:])

    def advance(self, transaction: Transaction, others: State) -> Iterator[Transaction]:
        phases = transaction.phases
        claims_rows = transaction.kind not in "xi"
        final_phases = (Phase.CLAIMED, Phase.LOCKED) if transaction.kind == "o" else (Phase.LOCKED,)
        if phases and all(phase in final_phases for phase in phases):
            yield transaction._replace(rows=(), phases=())
        for index, (row, phase) in enumerate(zip(transaction.rows, phases)):
            if phase == Phase.UNSENT:
                if can_send(transaction, index):
                    yield transaction.set_phase(
                        index, Phase.AWAITS_CLAIM if claims_rows else Phase.AWAITS_LOCK)
            elif phase == Phase.CLAIMED:
                if must_lock(transaction, index):
                    yield self.replace_claim(transaction, index)
            elif phase != Phase.LOCKED:
                if not any(are_conflicting(phase, other.get_phase(row)) for other in others):
                    yield transaction.set_phase(index, Phase(phase + 1))
                elif (transaction.order == Order.PARALLEL
                      and self.has_awaited_row_after(transaction, index, others)):
                    yield self.retry(transaction, Order.SEQUENTIAL_CLAIMS)

    def replace_claim(self, transaction: Transaction, index: int) -> Transaction:
        has_later_request = any(phase != Phase.UNSENT for phase in transaction.phases[index + 1:])
        if has_later_request and Rule.LOCK_DOES_NOT_FOLLOW_A_LATER_CLAIM in self.rules:
            return self.retry(transaction, Order.SEQUENTIAL_LOCKS)
        return transaction.set_phase(index, Phase.AWAITS_LOCK)

    def has_awaited_row_after(self, transaction: Transaction, index: int, others: State) -> bool:
        return Rule.INVERSION_ENDS_THE_ATTEMPT in self.rules and any(
            are_conflicting(other.get_phase(row), phase)
            and (phase == Phase.LOCKED or Rule.AWAITED_CLAIM_IS_AN_INVERSION in self.rules)
            for row, phase in zip(transaction.rows[index + 1:], transaction.phases[index + 1:])
            for other in others)

    def retry(self, transaction: Transaction, order: Order) -> Transaction:
        return transaction._replace(
            phases=(Phase.UNSENT,) * len(transaction.rows), retry_count=transaction.retry_count + 1,
            order=order if Rule.RETRY_IS_SEQUENTIAL in self.rules else transaction.order)


def can_send(transaction: Transaction, index: int) -> bool:
    keeps_claims = transaction.order == Order.SEQUENTIAL_CLAIMS and transaction.kind in "ol"
    return transaction.order == Order.PARALLEL or all(
        phase == Phase.LOCKED or (phase == Phase.CLAIMED and keeps_claims)
        for phase in transaction.phases[:index])


def must_lock(transaction: Transaction, index: int) -> bool:
    """Whether the claim at `index` cannot be ordered."""
    if transaction.order == Order.SEQUENTIAL_LOCKS:
        return transaction.kind != "o" or index + 1 < len(transaction.rows)
    has_all_claims = min(transaction.phases) >= Phase.CLAIMED
    return transaction.kind == "u" or (transaction.kind == "l" and has_all_claims)


def search_states(descriptions: list[str], rules: set[Rule]) -> tuple[str | None, set[State]]:
    """Returns the first violation, or None, and the states that were reached."""
    queue = deque([tuple(
        Transaction(kind, tuple(map(int, rows)), (Phase.UNSENT,) * len(rows),
                    Order.SEQUENTIAL_LOCKS if kind == "i" else Order.PARALLEL)
        for kind, *rows in map(tuple, descriptions))])
    states = set(queue)
    model = Model(rules)
    while queue:
        state = queue.popleft()
        successors = set(model.list_successors(state))
        if any(transaction.retry_count > MAX_RETRY_COUNT for transaction in state):
            return "a transaction keeps running again", states
        if not successors and any(transaction.rows for transaction in state):
            return "a deadlock", states
        queue.extend(successors - states)
        states |= successors
    return None, states


if __name__ == "__main__":
    first_violation, reached_states = search_states(sys.argv[1:], set(Rule))
    print(f"{len(reached_states)} states")
    sys.exit(first_violation)
