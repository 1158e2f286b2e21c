"""The rules for a delegated call's reads are sufficient in the model, and each is necessary."""

import pytest

from models.call_reads import Rule, search_states

COUNTEREXAMPLES = {
    Rule.READ_AFTER_LOCK_IS_VALIDATED: ("lock read", "kb", False),
    Rule.PROVISIONAL_READ_IS_VALIDATED: ("read lock", "b", True),
    Rule.PREPARED_VERSIONS_COUNT: ("lock read", "b a", False),
    Rule.VALIDATION_AWAITS_PREDECESSORS: ("lock read", "a! b", False),
    Rule.SKIPPED_WRITER_STAYS_INVISIBLE: ("lock read", "ab!", False),
}


@pytest.mark.parametrize("is_provisional", [False, True])
@pytest.mark.parametrize("others", ["a! ab! b", "kb a! b"])
def test_a_prefix_of_the_commit_order_explains_each_query(others, is_provisional):
    is_explained, commit_count = search_states("read lock read", others, set(Rule), is_provisional)
    assert is_explained and commit_count > 0


@pytest.mark.parametrize("rule", Rule)
def test_removing_a_rule_gives_an_unexplained_read(rule):
    steps, others, is_provisional = COUNTEREXAMPLES[rule]
    assert search_states(steps, others, set(Rule), is_provisional)[0]
    assert not search_states(steps, others, set(Rule) - {rule}, is_provisional)[0]
