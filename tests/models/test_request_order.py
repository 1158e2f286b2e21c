"""The rules against lock inversions are sufficient in the model, and each is necessary."""

import pytest

from models.request_order import Rule, search_states

COUNTEREXAMPLES = {
    Rule.INVERSION_ENDS_THE_ATTEMPT: ("x01 i01", "a deadlock"),
    Rule.AWAITED_CLAIM_IS_AN_INVERSION: ("o01 i01", "a deadlock"),
    Rule.RETRY_IS_SEQUENTIAL: ("o01 i01", "a transaction keeps running again"),
    Rule.LOCK_DOES_NOT_FOLLOW_A_LATER_CLAIM: ("l01 l01 i01", "a deadlock"),
}


@pytest.mark.parametrize("transactions", [
    "u01 u01 o01", "l01 l01 i01", "x01 o12 u02", "o012 i02 x12"])
def test_no_interleaving_deadlocks(transactions):
    violation, states = search_states(transactions.split(), set(Rule))
    assert violation is None
    assert any(transaction.retry_count > 0 for state in states for transaction in state)


@pytest.mark.parametrize("rule", Rule)
def test_removing_a_rule_violates_an_invariant(rule):
    transactions, expected_violation = COUNTEREXAMPLES[rule]
    assert search_states(transactions.split(), set(Rule) - {rule})[0] == expected_violation
