"""The rules of conditional commits are sufficient in the model, and each is necessary."""

import pytest

from models.conditional_commits import Outcome, Phase, Rule, search_states

TWO_OUTCOMES = "the transaction has two outcomes"
LOST_COMMIT = "a commit is not replicated"
NO_OUTCOME = "the outcome never settles"
COUNTEREXAMPLES = {
    Rule.READER_MEETS_QUEUED_PREPARE: TWO_OUTCOMES,
    Rule.QUEUED_PREPARE_CAN_COMMIT: TWO_OUTCOMES,
    Rule.VOTE_OUTLIVES_ITS_LINK: TWO_OUTCOMES,
    Rule.ACKNOWLEDGEMENT_FOLLOWS_NOTICES: LOST_COMMIT,
    Rule.ABORT_GOES_THROUGH_MANAGER: TWO_OUTCOMES,
    Rule.EXPIRY_KEEPS_CONDITIONAL_COMMIT: TWO_OUTCOMES,
    Rule.OUTCOME_AWAITS_CONDITIONS: LOST_COMMIT,
    Rule.REGISTRATION_ENDS_TERM: NO_OUTCOME,
    Rule.LATE_COMMIT_CHECKS_ENDED_TERM: NO_OUTCOME,
    Rule.TERM_END_IGNORES_EMPTY_ENTRIES: LOST_COMMIT,
    Rule.HEARTBEATS_CONFIRM: NO_OUTCOME,
}


def test_no_interleaving_violates_an_invariant():
    violation, states = search_states(set(Rule))
    assert violation is None
    assert any(state.phase == Phase.ACKNOWLEDGED and state.outcome == Outcome.CONDITIONAL
               for state in states)
    assert any(state.is_accepted and state.outcome == Outcome.ABORTED for state in states)


@pytest.mark.parametrize("rule", Rule)
def test_removing_a_rule_violates_an_invariant(rule):
    assert search_states(set(Rule) - {rule})[0] == COUNTEREXAMPLES[rule]
