#include "replication/log_retention.h"

#include <algorithm>

namespace snapshard::replication {

void LogRetention::StartCatchUp(Duration now, MemberIndex member, LogIndex last_index) {
  catch_ups_[member] = {last_index, now + kCatchUpTimeout};
}

void LogRetention::HandleMessage(Duration now, MemberIndex sender, const Message& message,
                                 LogIndex last_index) {
  // A member rejects every heartbeat while it fetches, verifies and installs a checkpoint.
  if (std::holds_alternative<AppendRejection>(message.body))
    return StartCatchUp(now, sender, last_index);
  CatchUp& catch_up = catch_ups_[sender];
  const auto* reply = std::get_if<AppendReply>(&message.body);
  if (reply == nullptr || now >= catch_up.deadline) return;
  catch_up.deadline = reply->flushed_index < catch_up.last_index ? now + kCatchUpTimeout : now;
}

uint64_t LogRetention::ComputeMaxSize(Duration now) const {
  if (!usage_) return UINT64_MAX;
  const bool is_any_member_catching_up = std::ranges::any_of(
      catch_ups_, [&](const CatchUp& catch_up) { return now < catch_up.deadline; });
  // A log that is larger than the store takes longer to send than a checkpoint.
  const uint64_t useful_size =
      is_any_member_catching_up ? UINT64_MAX : std::min(usage_->store_size, kMaxAbsenceLogSize);
  return std::max(min_size_, std::min(useful_size, usage_->available_size / 2));
}

}  // namespace snapshard::replication
