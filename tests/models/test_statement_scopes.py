"""The rules that validate reads are sufficient in the model, and each is necessary."""

import itertools

import pytest

from models.statement_scopes import Rule, search_states

WRONG_RESULT = "no current snapshot gives the result"
COUNTEREXAMPLES = {
    Rule.NEWER_VERSION_OUTDATES_AN_UNLOCKED_READ: ("r0 l1", WRONG_RESULT),
    Rule.CACHED_SNAPSHOT_OUTDATES_AN_UNLOCKED_READ: ("r0 l1", WRONG_RESULT),
    Rule.CACHED_SNAPSHOT_IS_CONFIRMED: ("l0", WRONG_RESULT),
    Rule.NEWER_VERSION_BESIDE_ANOTHER_KEY_IS_CONFIRMED: ("l0 l1", WRONG_RESULT),
    Rule.ROUTINE_HAS_ITS_OWN_SCOPE: ("r0 c l1", WRONG_RESULT),
    Rule.RESTART_KEEPS_THE_LOCKS: ("r0 l1", "a second restart"),
}


def test_every_statement_of_three_steps_has_a_current_result():
    restart_count = 0
    for steps in itertools.permutations(["l0", "l1", "r0", "r1", "c"], 3):
        violation, states = search_states(list(steps), set(Rule))
        assert violation is None, steps
        restart_count += any(state.restart_count for state in states)
    assert restart_count > 0


@pytest.mark.parametrize("rule", Rule)
def test_removing_a_rule_violates_an_invariant(rule):
    steps, expected_violation = COUNTEREXAMPLES[rule]
    assert search_states(steps.split(), set(Rule) - {rule})[0] == expected_violation
