"""The rules of `cluster recover-group` are sufficient in the model, and each is necessary."""

import pytest

from models import group_recovery
from models.group_recovery import Rule, search_states

COUNTEREXAMPLES = {
    Rule.COMMAND_REQUIRES_THE_COMMITTED_INDEX: group_recovery.FUTILE_RECOVERY,
    Rule.LONGER_LOG_COUNTS: group_recovery.SECOND_HISTORY,
    Rule.LOG_IS_PADDED_TO_THE_RESTORE_INDEX: group_recovery.LATER_DECISION,
    Rule.PRIMARY_CHECKS_THE_COMMITTED_INDEX: group_recovery.HALF_TRANSACTION,
    Rule.MANAGERS_REJECT_LOST_WRITES: group_recovery.HALF_TRANSACTION,
}


def test_no_interleaving_leaves_half_of_a_transaction():
    assert search_states(set(Rule))[0] is None


@pytest.mark.parametrize("rule", Rule)
def test_removing_a_rule_violates_an_invariant(rule):
    assert search_states(set(Rule) - {rule})[0] == COUNTEREXAMPLES[rule]
