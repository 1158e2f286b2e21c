#include "coordinator/transaction/repetition_policy.h"

namespace snapshard::coordinator {

RepetitionPolicy::Action RepetitionPolicy::ChooseAction(const Status& outcome,
                                                        const RunReport& report) {
  if (outcome.HasCode(sql_state::kDeadlockDetected)) {
    // Without earlier locks, it leaves no cycle behind, and eventually is the oldest of the next.
    const bool is_repeated = report.has_reordered_locks &&
                             (!has_earlier_locks_ || ++conflict_count_ <= kMaxConflictCount);
    return is_repeated ? Action::kRepeatWithoutLocks : Action::kAccept;
  }
  if (outcome.HasCode(sql_state::kLockNotAvailable)) return Action::kAccept;
  const bool is_repeated =
      outcome.HasCode(sql_state::kSerializationFailure)
          ? report.has_concurrent_change && ++conflict_count_ <= kMaxConflictCount
          : report.has_outdated_read;
  return is_repeated ? Action::kRepeatWithLocks : Action::kAccept;
}

}  // namespace snapshard::coordinator
