"""The rules of chained commits are sufficient in the model, and each is necessary."""

import pytest

from models.chained_commits import Phase, Rule, search_states

STALE_READ = "a commit has not read the newest committed version"
WRONG_ORDER = "versions are stored out of order"
COUNTEREXAMPLES = {
    Rule.RELEASE_FOLLOWS_ALL_LOCKS: ("w01 w01", "commits wait for each other"),
    Rule.CHAIN_BLOCKS_INTERACTIVE_WRITERS: ("w0 i0", STALE_READ),
    Rule.WITHDRAWAL_AFTER_RELEASE_ABORTS: ("w0 w0", STALE_READ),
    Rule.INHERITED_PREPARE_IS_FINAL: ("w0 w0", STALE_READ),
    Rule.RESULT_AWAITS_PREDECESSORS: ("w0 w0", "a client sees an uncommitted version"),
    Rule.MANAGER_DEFERS_DEPENDENTS: ("w0 w0", STALE_READ),
    Rule.MANAGER_ABORTS_DEPENDENTS: ("w0 w0", STALE_READ),
    Rule.COMMIT_DECIDES_PREDECESSORS_FIRST: ("w0 w0", WRONG_ORDER),
    Rule.PRIMARY_ABORTS_DEPENDENTS: ("w0 w0 w0", "a chain grows behind a known abort"),
    Rule.PREDECESSORS_ARE_LOGGED: ("w0 w0", WRONG_ORDER),
}


@pytest.mark.parametrize("transactions", ["w01 w01", "w0 w0 w0", "w0 w0 i0"])
def test_no_interleaving_violates_an_invariant(transactions):
    violation, states = search_states(transactions.split(), set(Rule))
    assert violation is None
    assert any(participant.phase == Phase.COMMITTED and participant.voted_predecessor is not None
               for state in states for participant in state.participants)


@pytest.mark.parametrize("rule", Rule)
def test_removing_a_rule_violates_an_invariant(rule):
    transactions, expected_violation = COUNTEREXAMPLES[rule]
    assert search_states(transactions.split(), set(Rule) - {rule})[0] == expected_violation
