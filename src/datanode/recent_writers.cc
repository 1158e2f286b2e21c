#include "datanode/recent_writers.h"

namespace snapshard::datanode {

WriterStatus RecentWriters::GetStatus(TransactionId transaction_id, SnapshotVersion version) const {
  if (const auto entry = finish_versions_.find(transaction_id); entry != finish_versions_.end()) {
    return version < entry->second ? WriterStatus::kInFlight : WriterStatus::kFinished;
  }
  const auto entry = bounds_.find(transaction_id);
  return entry == bounds_.end() ? WriterStatus::kFinished : entry->second.GetStatus(version);
}

std::vector<TransactionId> RecentWriters::ListUnknownIds(SnapshotVersion version,
                                                         TransactionId xmax) const {
  std::vector<TransactionId> ids;
  for (const auto& [id, bounds] : bounds_) {
    if (id < xmax && bounds.GetStatus(version) == WriterStatus::kUnknown) ids.push_back(id);
  }
  return ids;
}

void RecentWriters::RecordStartVersion(SnapshotVersion version) {
  start_version_ = std::min(start_version_, version);
}

void RecentWriters::AddSpiller(TransactionId transaction_id) {
  bounds_.try_emplace(transaction_id);
  spiller_ids_.insert(transaction_id);
  ++spiller_count_;
}

void RecentWriters::RecordVote(TransactionId transaction_id) {
  // The manager commits it only after this vote, so at a version that it has not reached yet.
  const auto entry = bounds_.find(transaction_id);
  if (entry != bounds_.end()) entry->second.last_listed_version = manager_version_;
}

void RecentWriters::RecordStatus(TransactionId transaction_id, SnapshotVersion version,
                                 bool is_in_flight) {
  const auto entry = bounds_.find(transaction_id);
  if (entry == bounds_.end()) return;
  auto& [last_listed_version, first_finished_version, is_committed] = entry->second;
  if (is_in_flight) {
    last_listed_version = std::max(last_listed_version, version);
  } else {
    first_finished_version = std::min(first_finished_version, version);
  }
  if (!is_committed || last_listed_version + 1 != first_finished_version) return;
  finish_versions_.emplace(transaction_id, first_finished_version);
  bounds_.erase(entry);
}

void RecentWriters::RecordCommit(TransactionId transaction_id, SnapshotVersion version) {
  const auto entry = bounds_.find(transaction_id);
  if (entry == bounds_.end()) return;
  entry->second.is_committed = true;
  commits_.emplace_back(version, transaction_id);
  RecordStatus(transaction_id, version, /*is_in_flight=*/false);
}

void RecentWriters::RemoveWriter(TransactionId transaction_id) {
  bounds_.erase(transaction_id);
  spiller_ids_.erase(transaction_id);
}

void RecentWriters::DropThrough(SnapshotVersion version) {
  dropped_version_ = std::max(dropped_version_, version);
  for (; !commits_.empty() && commits_.front().first <= version; commits_.pop_front()) {
    finish_versions_.erase(commits_.front().second);
    RemoveWriter(commits_.front().second);
  }
}

}  // namespace snapshard::datanode
