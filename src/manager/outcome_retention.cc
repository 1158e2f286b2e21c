#include "manager/outcome_retention.h"

#include <algorithm>

namespace snapshard::manager {
namespace {

constexpr uint64_t kTruncationsPerRetentionPeriod = 64;

}  // namespace

void OutcomeRetention::RecordHeartbeat(GroupId group, const group_protocol::Heartbeat& heartbeat,
                                       const ManagerState& state) {
  // A deposed primary does not know the prepares of its successor.
  if (heartbeat.term != state.GetRegisteredTerm(group)) return;
  decided_before_ids_[group] = std::max(decided_before_ids_[group], heartbeat.decided_before_id);
}

std::optional<ForgetOutcomes> OutcomeRetention::BuildCommand(
    const ManagerState& state, TransactionId first_retained_id) const {
  const TransactionId end_id =
      std::min(std::ranges::min(decided_before_ids_), state.FindRecentId(retained_outcome_count_));
  if (end_id <= first_retained_id + retained_outcome_count_ / kTruncationsPerRetentionPeriod) {
    return std::nullopt;
  }
  return ForgetOutcomes{end_id};
}

}  // namespace snapshard::manager
