#include "coordinator/transaction/repetition_policy.h"

#include <algorithm>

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
          : report.has_outdated_read ||
                (report.may_miss_awaited_holder && ++wait_count_ <= kMaxWaitCount);
  return is_repeated ? Action::kRepeatWithLocks : Action::kAccept;
}

std::chrono::milliseconds RepetitionPolicy::RecordDeadlock() {
  using namespace std::chrono_literals;
  constexpr std::chrono::milliseconds kRowTimeouts[] = {1s, 4s, 16s};
  return kRowTimeouts[std::min(deadlock_count_++, 2U)];
}

}  // namespace snapshard::coordinator
