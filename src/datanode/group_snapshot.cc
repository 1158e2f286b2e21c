#include "datanode/group_snapshot.h"

#include <algorithm>
#include <limits>

namespace snapshard::datanode {
namespace {

constexpr size_t kMaxSkippedWriterCount = 64;

}  // namespace

GroupSnapshot::GroupSnapshot(const GroupSnapshot& other)
    : InFlightLookup(other), snapshot_(other.snapshot_) {
  if (other.writers_ != nullptr) RestrictToWriters(*other.writers_, snapshot_.GetHeader());
}

void GroupSnapshot::RestrictToWriters(RecentWriters& writers, const SnapshotHeader& header) {
  writers_ = &writers;
  snapshot_ = Snapshot(header, *this);
  reader_.snapshot = {header.version, header.xmax};
  writers.AddReader(reader_);
}

WriterStatus GroupSnapshot::GetStatus(TransactionId transaction_id) const {
  if (transaction_id >= snapshot_.GetXmax()) return WriterStatus::kInFlight;
  if (writers_ == nullptr || transaction_id < snapshot_.GetXmin()) {
    return snapshot_.IsVisible(transaction_id) ? WriterStatus::kFinished : WriterStatus::kInFlight;
  }
  const WriterStatus status = writers_->GetStatus(transaction_id, snapshot_.GetVersion());
  if (invisible_ids_ &&
      (status == WriterStatus::kUnknown || invisible_ids_->contains(transaction_id)))
    return WriterStatus::kInFlight;
  return status;
}

bool GroupSnapshot::AdvanceToKnownCommits() {
  if (writers_ == nullptr) return false;
  const TransactionId xmax = std::max(snapshot_.GetXmax(), writers_->GetCommittedIdEnd());
  snapshot_ =
      Snapshot({.version = std::max(snapshot_.GetVersion(), writers_->GetLastCommitVersion()),
                .xmax = xmax,
                .xmin_offset = xmax - snapshot_.GetXmin()},
               *this);
  scan_snapshot_.reset();
  invisible_ids_.emplace();
  return true;
}

bool GroupSnapshot::IsInFlight(TransactionId transaction_id) const {
  const WriterStatus status = GetStatus(transaction_id);
  if (status == WriterStatus::kInFlight && invisible_ids_) invisible_ids_->insert(transaction_id);
  if (status == WriterStatus::kInFlight && skipped_ids_ &&
      std::ranges::count(*skipped_ids_, transaction_id) == 0) {
    skipped_ids_->push_back(transaction_id);
    if (skipped_ids_->size() > kMaxSkippedWriterCount) skipped_ids_.reset();
  }
  if (status == WriterStatus::kUnknown &&
      (unknown_ids_.empty() || unknown_ids_.back() != transaction_id)) {
    unknown_ids_.push_back(transaction_id);
  }
  return status != WriterStatus::kFinished;
}

ScanSnapshot GroupSnapshot::BuildScanSnapshot() {
  if (writers_ == nullptr) return {snapshot_};
  if (scan_snapshot_ && scan_snapshot_->IsValid()) return *scan_snapshot_;
  std::vector<TransactionId> ids =
      writers_->ListStoredIds(snapshot_.GetVersion(), snapshot_.GetXmin(), snapshot_.GetXmax());
  std::erase_if(ids, [&](TransactionId id) { return !IsInFlight(id); });
  ScanSnapshot result{Snapshot(snapshot_.GetVersion(), snapshot_.GetXmax(), ids),
                      writers_->WatchStoredIds()};
  if (!HasUnknownIds()) scan_snapshot_ = result;
  return result;
}

std::optional<std::vector<TransactionId>> GroupSnapshot::ListSkippedWriters() const {
  if (writers_ == nullptr || !skipped_ids_) return std::nullopt;
  // A ScanSnapshot records nothing, so every spiller counts.
  std::vector<TransactionId> ids = writers_->ListStoredIds(
      snapshot_.GetVersion(), snapshot_.GetXmin(), std::numeric_limits<TransactionId>::max());
  if (ids.size() > kMaxSkippedWriterCount) return std::nullopt;
  ids.insert(ids.end(), skipped_ids_->begin(), skipped_ids_->end());
  return ids;
}

}  // namespace snapshard::datanode
