"""The rules for the removal of a voter are sufficient in the model, and each is necessary."""

import pytest

from models.voter_removal import Limits, Model, Rule, create_initial_state, search_states

LOST_ENTRY = "a primary lacks a committed entry"
DIVERGENCE = "two entries are committed at one index"
COUNTEREXAMPLES = {
    Rule.NON_VOTER_GETS_ONLY_COMMITTED_ENTRIES: (Limits(1, 3, 1), LOST_ENTRY),
    Rule.JOINT_STATE_ELECTS_WITH_BOTH_QUORUMS: (Limits(1, 2, 1), LOST_ENTRY),
    Rule.JOINT_STATE_AWAITS_BOTH_PEERS: (Limits(1, 1, 1), DIVERGENCE),
    Rule.CHANGE_FOLLOWS_THE_COMMIT_OF_THE_PREVIOUS_ONE: (Limits(1, 2, 1), DIVERGENCE),
}


def test_no_interleaving_loses_a_commit():
    result = search_states(Limits(1, 2, 1), set(Rule))
    assert result.violation is None, result.trace


@pytest.mark.parametrize("rule", COUNTEREXAMPLES)
def test_removing_a_rule_violates_an_invariant(rule):
    limits, expected_violation = COUNTEREXAMPLES[rule]
    assert search_states(limits, set(Rule) - {rule}).violation == expected_violation


def test_a_non_voter_must_not_campaign():
    """The search needs 336,000 states to find this trace."""
    model = Model(set(Rule) - {Rule.NON_VOTER_NEVER_CAMPAIGNS})
    state = create_initial_state(Limits(2, 2, 1))
    for description in [
            "0 proposes Entry(term=1, non_voter=1, is_joint=True)", "0 appends to 2",
            "0 proposes Entry(term=1, non_voter=1, is_joint=False)", "0 appends to 2",
            "0 appends to 1", "1 campaigns in term 2", "0 answers candidate 1",
            "2 answers candidate 1", "1 appends to 0", "0 restarts in term 0 with 0 entries",
            "0 hears 2", "2 campaigns in term 3", "0 answers candidate 2"]:
        state = dict(model.list_steps(state))[description]
    assert state.violation == LOST_ENTRY
