#include "datanode/slot_hold_keeper.h"

#include <algorithm>

namespace snapshard::datanode {
namespace {

constexpr uint64_t kMarksPerBacklog = 64;
constexpr size_t kMaxMarkCount = 2 * kMarksPerBacklog;

auto FindUnconfirmedMark(const SlotHoldRecord& hold, SnapshotVersion confirmed_version) {
  return std::ranges::upper_bound(hold.marks, confirmed_version, {},
                                  &SlotHoldRecord::Mark::version);
}

}  // namespace

void SlotHoldKeeper::CompleteHeartbeat(group_protocol::Heartbeat& heartbeat) const {
  if (!retention_.confirmed_version) return;
  const SnapshotVersion confirmed_version = *retention_.confirmed_version;
  const SlotHoldRecord& hold = state_.GetSlotHold();
  // The log that an open transaction holds is no backlog of the consumer.
  const auto mark = FindUnconfirmedMark(hold, confirmed_version);
  if (mark != hold.marks.end() && log_.GetSizeAfter(mark->completion_index) > max_backlog_size_)
    heartbeat.slot_overflow_version = confirmed_version;
}

bool SlotHoldKeeper::HasReleasedVersion(SnapshotVersion version) const {
  // A new primary has no confirmed_version until its first reply, so the replicated hold decides.
  return retention_.confirmed_version ? *retention_.confirmed_version >= version
                                      : !state_.GetSlotHold().is_active;
}

void SlotHoldKeeper::HandleRetention(const group_protocol::SlotRetention& retention,
                                     bool is_erasure_waiting) {
  if (retention.epoch < retention_.epoch) return;  // From a deposed manager primary.
  if (retention.epoch > retention_.epoch) {
    retention_ = retention;
    pending_mark_.reset();
    return ProposeHold({retention.epoch, retention.confirmed_version.has_value()});
  }
  retention_.confirmed_version =
      std::max(retention_.confirmed_version, retention.confirmed_version);
  if (!retention_.confirmed_version || state_.GetAppliedIndex() < proposed_index_) return;

  SlotHoldRecord hold = state_.GetSlotHold();
  const bool has_new_mark = UpdatePendingMark(hold, is_erasure_waiting);
  const auto unconfirmed_mark = FindUnconfirmedMark(hold, *retention_.confirmed_version);
  const bool advances = unconfirmed_mark != hold.marks.begin();
  if (advances) hold.first_index = std::prev(unconfirmed_mark)->index;
  hold.marks.erase(hold.marks.begin(), unconfirmed_mark);
  if (has_new_mark || advances) ProposeHold(hold);
}

bool SlotHoldKeeper::NeedsMark(const SlotHoldRecord& hold, bool is_erasure_waiting) const {
  if (!hold.is_complete || (is_erasure_waiting && hold.marks.empty())) return true;
  const LogIndex last_index = hold.marks.empty() ? hold.first_index : hold.marks.back().index;
  return hold.marks.size() < kMaxMarkCount && state_.GetLastWriteIndex() >= last_index &&
         log_.GetSizeAfter(last_index) >= max_backlog_size_ / kMarksPerBacklog;
}

bool SlotHoldKeeper::UpdatePendingMark(SlotHoldRecord& hold, bool is_erasure_waiting) {
  const auto& prepared = state_.GetPreparedTransactions();
  if (!pending_mark_) {
    if (!NeedsMark(hold, is_erasure_waiting)) return false;
    pending_mark_ = PendingMark{.index = state_.GetAppliedIndex() + 1};
    for (const auto& [id, transaction] : prepared) pending_mark_->undecided_ids.push_back(id);
    for (const auto& [id, load] : state_.GetBulkLoads().ExportLoads())
      pending_mark_->undecided_ids.push_back(id);
  }
  std::erase_if(pending_mark_->undecided_ids, [&](TransactionId id) {
    return !prepared.contains(id) && !state_.GetBulkLoads().IsUndecided(id);
  });
  if (!pending_mark_->undecided_ids.empty()) return false;
  hold.marks.push_back(
      {pending_mark_->index, state_.GetMaxDecisionVersion(), state_.GetAppliedIndex()});
  hold.is_complete = true;
  pending_mark_.reset();
  return true;
}

void SlotHoldKeeper::ProposeHold(const SlotHoldRecord& hold) {
  log_writer_.Append(hold);
  log_writer_.EndEntry();
  proposed_index_ = log_writer_.GetLastIndex();
}

}  // namespace snapshard::datanode
