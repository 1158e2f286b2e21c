"""The rules for the order of contended locks are sufficient in the model, and each is necessary."""

import pytest

from models.ordered_locks import Rule, search_states

CYCLE = "commits wait for each other"
DEADLOCK = "a deadlock that no probe finds"
COUNTEREXAMPLES = {
    Rule.CLAIM_EXCLUDES_OTHER_LOCKS: ("o01 i01", DEADLOCK),
    Rule.EARLY_PROPOSAL_IS_WITHDRAWN: ("o01 o02 i12", DEADLOCK),
    Rule.TIMESTAMP_IS_HIGHEST_PROPOSAL: ("o01 o01", CYCLE),
    Rule.CLOCK_FOLLOWS_TIMESTAMPS: ("o01 o01", CYCLE),
    Rule.EXECUTION_AWAITS_LOWER_PROPOSALS: ("o01 o01", CYCLE),
    Rule.EXCLUSIVE_HOLDER_CARRIES_TIMESTAMP: ("o01 x02 o12", CYCLE),
    Rule.RELEASE_AWAITS_UNPREDICTABLE_GROUPS: ("f01 o1", "a failure aborts other transactions"),
}


@pytest.mark.parametrize("transactions", [
    "o01 o01 o0", "o01 x02 o12", "o01 o02 i12", "f01 f10 i01", "f01 o1 o0"])
def test_no_interleaving_violates_an_invariant(transactions):
    violation, states = search_states(transactions.split(), set(Rule))
    assert violation is None
    assert any(participant.predecessors for state in states for participant in state.participants)


@pytest.mark.parametrize("rule", Rule)
def test_removing_a_rule_violates_an_invariant(rule):
    transactions, expected_violation = COUNTEREXAMPLES[rule]
    assert search_states(transactions.split(), set(Rule) - {rule})[0] == expected_violation
