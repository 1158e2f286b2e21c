"""The rules for increment locks are sufficient in the model, and each is necessary."""

import pytest

from models.increment_locks import Phase, Rule, search_states

CONSTRAINT = "a violated constraint"
COUNTEREXAMPLES = {
    Rule.DEBIT_IGNORES_UNDECIDED_CREDITS: ("+1 -3", CONSTRAINT),
    Rule.UNDECIDED_DEBITS_COUNT: ("-2 -1", CONSTRAINT),
    Rule.UNDECIDED_CREDITS_COUNT: ("+2 +1", CONSTRAINT),
    Rule.PREPARED_INCREMENTS_COUNT: ("-2 -1", CONSTRAINT),
    Rule.CONDITION_LASTS_UNTIL_OUTCOME: ("-1>=2 -1", "a violated condition"),
    Rule.UNCERTAIN_INCREMENT_LOCKS_EXCLUSIVELY: ("-2 -1", "a false refusal"),
    Rule.INCREMENT_AWAITS_CHAINED_ASSIGNMENT: ("=0 -1", CONSTRAINT),
    Rule.ASSIGNMENT_AWAITS_INCREMENT_LOCKS: ("-1 =0", CONSTRAINT),
    Rule.PREPARE_READS_END_OF_CHAIN: ("+1 +1", "a wrong value"),
    Rule.ABORT_ENDS_SUCCESSORS: ("+1 +1", "a wrong value"),
}


@pytest.mark.parametrize(
    "transactions", ["+1 +2 -1 -2 -3", "-1>=2 -1>=1 -1 +1 =0", "+1>=3 +1 -1 =4 =1"]
)
def test_no_interleaving_violates_an_invariant(transactions):
    violation, states = search_states(transactions.split(), set(Rule))
    assert violation is None
    assert any(state.phases.count(Phase.INCREMENTING) > 1 for state in states)


@pytest.mark.parametrize("rule", Rule)
def test_removing_a_rule_violates_an_invariant(rule):
    transactions, expected_violation = COUNTEREXAMPLES[rule]
    assert search_states(transactions.split(), set(Rule))[0] is None
    assert search_states(transactions.split(), set(Rule) - {rule})[0] == expected_violation
