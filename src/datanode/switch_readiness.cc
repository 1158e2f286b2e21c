#include "datanode/switch_readiness.h"

#include <algorithm>
#include <chrono>
#include <utility>

#include "datanode/heartbeat_sender.h"

namespace snapshard::datanode {
namespace {

// The imported commits of up to twice this time may lack their third copy at the switch.
constexpr Duration kThirdCopyInterval = std::chrono::seconds(1);
// Limits one prepared transaction at the switch, and the sum of the votes that no report includes.
constexpr size_t kMaxVoteSize = size_t{4} << 20;

}  // namespace

bool SwitchReadiness::IsCopyingTarget() const {
  return context_.state.GetLayout().IsInPhase(ResizePhase::kCopying) &&
         !context_.state.GetResizeState().import_cursors.empty();
}

// The sum of smaller prepares has no limit, because only the drain holds back new ones.
bool SwitchReadiness::HasLargeUndecidedWrites() const {
  for (const auto& [id, transaction] : context_.state.GetPreparedTransactions()) {
    if (transaction->size > kMaxVoteSize) return true;
  }
  // The log may still lack the rows of a bulk load, and the later parts of a prepare.
  for (const TransactionId id : context_.transactions.ListAllIds()) {
    const LocalTransaction& transaction = *context_.transactions.Find(id);
    if (transaction.spills != nullptr) return true;
    if (transaction.phase != TransactionPhase::kActive &&
        transaction.writes.GetSize() > kMaxVoteSize)
      return true;
  }
  return HasUndecidedLoad();
}

bool SwitchReadiness::HasUndecidedLoad() const {
  return !context_.state.GetBulkLoads().ListUndecidedIds().empty();
}

bool SwitchReadiness::IsWaitingForWriteBack() const {
  return IsCopyingTarget() && context_.state.ComputeWriteBackSize() > kMaxSwitchBacklogSize;
}

std::string_view SwitchReadiness::FindPendingWork() const {
  if (context_.LacksFreeSpace()) return "lacks free disk space";
  if (HasLargeUndecidedWrites()) return "waits for the end of a large transaction";
  if (IsWaitingForWriteBack()) return "writes back a backlog of commits";
  // Without a third voter, both others have the entry that ExpectsSwitch() awaits.
  if (IsCopyingTarget() && !context_.log.GetEpoch().non_voter_index &&
      context_.log.GetReplicatedIndex() < context_.required_replicated_index)
    return "waits until every voter has the copied rows";
  return {};
}

bool SwitchReadiness::ExpectsSwitch() const {
  return imminent_index_ && context_.state.GetAppliedIndex() >= *imminent_index_;
}

bool SwitchReadiness::MayBeBrieflyReady() const {
  return last_load_time_ &&
         context_.environment.loop.GetTime() < *last_load_time_ + kHeartbeatInterval &&
         !HasUndecidedLoad();
}

void SwitchReadiness::RunPeriodicWork() {
  const TimePoint now = context_.environment.loop.GetTime();
  if (context_.state.GetLayout().IsInPhase(ResizePhase::kCopying) && HasUndecidedLoad())
    last_load_time_ = now;
  if (now < next_sample_time_) return;
  next_sample_time_ = now + kThirdCopyInterval;
  context_.required_replicated_index =
      std::max(context_.required_replicated_index,
               std::exchange(sampled_edit_index_, context_.state.GetLastEditIndex()));
}

void SwitchReadiness::HandleHeartbeatReply(bool is_switch_imminent) {
  if (std::exchange(reported_vote_size_, sent_vote_size_) != sent_vote_size_)
    context_.changed.NotifyAll();
  if (!is_switch_imminent) {
    imminent_index_.reset();
  } else if (!imminent_index_) {
    // A record without effect. A primary that has lost its majority could not log its seal either.
    context_.log_writer.Append(CommitVersionRecord{});
    context_.log_writer.EndEntry();
    imminent_index_ = context_.log_writer.GetLastIndex();
  }
}

Task<> SwitchReadiness::WaitUntilReported(const LocalTransaction& transaction) {
  // A spill adds its key range to the copy, whatever its size.
  vote_size_ += transaction.spills != nullptr ? kMaxVoteSize + 1 : transaction.writes.GetSize();
  const uint64_t end_size = vote_size_;
  // Steady votes are reported before they reach the limit, so they do not wait.
  if (end_size > sent_vote_size_ + kMaxVoteSize / 2) request_heartbeat_();
  while (end_size > reported_vote_size_ + kMaxVoteSize) co_await context_.changed.Wait();
}

}  // namespace snapshard::datanode
