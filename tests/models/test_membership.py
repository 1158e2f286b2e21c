"""The rules for changes of the voters are sufficient in the model, and these are necessary."""

import pytest

from models.membership import Limits, Model, Rule, create_initial_state, search_states

LOST_ENTRY = "a primary lacks a committed entry"
DIVERGENCE = "two entries are committed at one index"
COUNTEREXAMPLES = {
    Rule.PENDING_CHANGE_COMMITS_WITH_BOTH_QUORUMS: (Limits(3, 1, 2, 1), LOST_ENTRY),
    Rule.PENDING_CHANGE_ELECTS_WITH_BOTH_QUORUMS: (Limits(3, 2, 1, 1), LOST_ENTRY),
    Rule.PENDING_CHANGE_AWAITS_BOTH_VOTER_SETS: (Limits(3, 1, 1, 1), DIVERGENCE),
    Rule.RECOVERING_VOTE_NEEDS_ALL_VOTERS: (Limits(3, 1, 1, 1), LOST_ENTRY),
    Rule.ONE_CHANGE_IS_PENDING_AT_MOST: (Limits(4, 1, 3, 0), LOST_ENTRY),
}
REMOVAL = ["0 removes 2", "0 appends to 1", "0 appends to 1"]
REPLACEMENT = [*REMOVAL, "3 has the reports of [0, 1]", "0 appends to 3", "0 adds 3",
               "0 appends to 1", "0 appends to 3", "0 appends to 1"]


def apply_steps(descriptions, rules=frozenset(Rule)):
    state = create_initial_state(Limits(4, 2, 2, 2, 1))
    for description in descriptions:
        state = dict(Model(set(rules)).list_steps(state, frozenset(range(4))))[description]
    return state


@pytest.mark.parametrize("limits", [Limits(3, 1, 2, 1), Limits(3, 2, 1, 1), Limits(3, 1, 1, 2),
                                    Limits(4, 1, 2, 0)], ids=str)
def test_no_interleaving_loses_a_commit(limits):
    result = search_states(create_initial_state(limits), set(Rule))
    assert result.violation is None, result.trace
    change_counts = {sum(entry.voters is not None for entry in state.committed_log[1:])
                     for state in result.states}
    assert max(change_counts) == limits.change_count


@pytest.mark.parametrize("rule", COUNTEREXAMPLES)
def test_removing_a_rule_violates_an_invariant(rule):
    limits, expected_violation = COUNTEREXAMPLES[rule]
    result = search_states(create_initial_state(limits), set(Rule) - {rule})
    assert result.violation == expected_violation


def test_an_old_disk_must_not_name_the_awaited_voters():
    """The search needs 140,000 states to find this trace."""
    trace = ["0 removes 1", "0 appends to 2", "0 adds 1", "0 appends to 2", "0 appends to 1",
             "0 writes", "1 is elected by [2]", "1 appends to 2",
             "2 restarts with 2 entries through term 1", "2 has the reports of [0]",
             "0 appends to 2"]
    rules = set(Rule) - {Rule.AWAITED_VOTERS_COME_FROM_THE_NEWEST_LOG}
    assert apply_steps(trace, rules).violation == DIVERGENCE
    with pytest.raises(KeyError, match="2 has the reports"):
        apply_steps(trace)


@pytest.mark.parametrize(("descriptions", "running", "can_commit"), [
    (["1 restarts"], {0, 1}, False),
    ([*REMOVAL, "1 restarts"], {0, 1}, True),
    ([*REMOVAL, "0 restarts with 0 entries through term 0"], {0, 1}, True),
    ([*REMOVAL, "0 restarts", "1 restarts with 1 entries through term 1"], {0, 1}, True),
    # Member 1 does not know yet that the removal is committed.
    ([*REMOVAL[:2], "0 restarts with 0 entries through term 0"], {0, 1}, False),
    # The cost of a removal: the returning member cannot stand in for a second one that fails.
    ([], {1, 2}, True),
    (REMOVAL, {1, 2}, False),
    (REPLACEMENT, {1, 3}, True),
])
def test_which_members_can_commit_without_the_others(descriptions, running, can_commit):
    initial = apply_steps(descriptions)._replace(remaining=Limits(4, 1, 0, 0, 1))
    result = search_states(initial, set(Rule), frozenset(running))
    assert result.violation is None, result.trace
    assert any(len(state.committed_log) > len(initial.committed_log)
               for state in result.states) == can_commit
