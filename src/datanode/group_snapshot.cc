#include "datanode/group_snapshot.h"

namespace snapshard::datanode {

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
  if (writers_ == nullptr || transaction_id < snapshot_.GetXmin() ||
      transaction_id >= snapshot_.GetXmax()) {
    return snapshot_.IsVisible(transaction_id) ? WriterStatus::kFinished : WriterStatus::kInFlight;
  }
  return writers_->GetStatus(transaction_id, snapshot_.GetVersion());
}

bool GroupSnapshot::IsInFlight(TransactionId transaction_id) const {
  const WriterStatus status = writers_->GetStatus(transaction_id, snapshot_.GetVersion());
  if (status == WriterStatus::kUnknown &&
      (unknown_ids_.empty() || unknown_ids_.back() != transaction_id)) {
    unknown_ids_.push_back(transaction_id);
  }
  return status != WriterStatus::kFinished;
}

ScanSnapshot GroupSnapshot::BuildScanSnapshot() const {
  if (writers_ == nullptr) return {snapshot_};
  std::vector<TransactionId> ids =
      writers_->ListStoredIds(snapshot_.GetXmin(), snapshot_.GetXmax());
  std::erase_if(ids, [&](TransactionId id) { return !IsInFlight(id); });
  return {Snapshot(snapshot_.GetVersion(), snapshot_.GetXmax(), ids), writers_->WatchStoredIds()};
}

}  // namespace snapshard::datanode
