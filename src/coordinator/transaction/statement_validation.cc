#include "coordinator/transaction/statement_validation.h"

#include <utility>

namespace snapshard::coordinator {
namespace {

// A conflict that recurs this often is not caused by the statement's snapshot or its lock order.
constexpr uint32_t kMaxConflictCount = 32;

StatementAction ClassifyOutcome(Attempt& attempt, const Status& outcome) {
  StatementState& statement = *attempt.statement;
  if (outcome.HasCode(sql_state::kDeadlockDetected)) {
    // Without earlier locks, it leaves no cycle behind, and eventually is the oldest of the next.
    const bool is_repeated =
        statement.has_reordering_deadlock &&
        (!statement.has_earlier_locks || ++statement.conflict_count <= kMaxConflictCount);
    return is_repeated ? StatementAction::kRepeatWithoutLocks : StatementAction::kAccept;
  }
  if (outcome.HasCode(sql_state::kLockNotAvailable)) return StatementAction::kAccept;
  // A 40001 comes from a changed definition, or from a new reference to a deleted key.
  const bool is_repeated =
      attempt.HasOutdatedRead() || (outcome.HasCode(sql_state::kSerializationFailure) &&
                                    ++statement.conflict_count <= kMaxConflictCount);
  return is_repeated ? StatementAction::kRepeatWithLocks : StatementAction::kAccept;
}

}  // namespace

StatementAction ChooseStatementAction(Attempt& attempt, const WaitContext& context,
                                      const Status& outcome) {
  // The next snapshot reports the error that has aborted the attempt.
  if (!attempt.fatal_status.IsOk()) return StatementAction::kRepeatWithoutLocks;
  const bool is_final =
      !outcome.IsOk() && (!context.interrupt.IsOk() || context.primary_losses.IsRepeated());
  const StatementAction action =
      is_final ? StatementAction::kAccept : ClassifyOutcome(attempt, outcome);
  StatementState& statement = *attempt.statement;
  // The newest versions of several groups are consistent only if no primary has been replaced.
  const bool needs_confirmation = action == StatementAction::kAccept && !is_final &&
                                  attempt.needs_new_snapshot && statement.uses_several_groups;
  attempt.ClearReads();
  attempt.needs_new_snapshot = needs_confirmation;
  statement.has_reordering_deadlock = false;
  // The next run takes its remaining locks after those that this one keeps.
  attempt.has_overlapping_requests |= action == StatementAction::kRepeatWithLocks;
  return action;
}

}  // namespace snapshard::coordinator
