#include "datanode/recent_writers.h"

namespace snapshard::datanode {

bool RecentWriters::CoversVersion(SnapshotVersion version) const {
  return version >= start_version_ && retention_.ContainsVersion(version);
}

WriterStatus RecentWriters::GetStatus(TransactionId transaction_id, SnapshotVersion version) const {
  if (const auto entry = finish_versions_.find(transaction_id); entry != finish_versions_.end()) {
    return version < entry->second ? WriterStatus::kInFlight : WriterStatus::kFinished;
  }
  const auto entry = bounds_.find(transaction_id);
  return entry == bounds_.end() ? WriterStatus::kFinished : entry->second.GetStatus(version);
}

std::vector<TransactionId> RecentWriters::ListUnknownIds(SnapshotVersion version) const {
  std::vector<TransactionId> ids;
  for (const auto& [id, bounds] : bounds_) {
    if (bounds.GetStatus(version) == WriterStatus::kUnknown) ids.push_back(id);
  }
  return ids;
}

std::vector<TransactionId> RecentWriters::ListStoredIds(SnapshotVersion version,
                                                        TransactionId begin,
                                                        TransactionId end) const {
  // The other stored writers had committed by the horizon.
  if (version >= retention_.horizon)
    return {recent_spiller_ids_.lower_bound(begin), recent_spiller_ids_.lower_bound(end)};
  std::vector<TransactionId> ids;
  for (auto entry = stored_writers_.lower_bound(begin);
       entry != stored_writers_.end() && entry->first < end; ++entry) {
    ids.push_back(entry->first);
  }
  return ids;
}

std::shared_ptr<const std::atomic<bool>> RecentWriters::WatchStoredIds() {
  if (has_new_stored_writer_ == nullptr)
    has_new_stored_writer_ = std::make_shared<std::atomic<bool>>();
  return has_new_stored_writer_;
}

RecentWriters::Bounds* RecentWriters::FindUndecided(TransactionId transaction_id) {
  const auto entry = bounds_.find(transaction_id);
  return entry == bounds_.end() || entry->second.is_committed ? nullptr : &entry->second;
}

void RecentWriters::AddWriter(TransactionId transaction_id) {
  if (!finish_versions_.contains(transaction_id)) bounds_.try_emplace(transaction_id);
}

void RecentWriters::AddSpiller(TransactionId transaction_id) {
  AddWriter(transaction_id);
  if (FindUndecided(transaction_id) != nullptr) AddStoredWriter(transaction_id, kNever);
}

void RecentWriters::AddStoredWriter(TransactionId transaction_id, SnapshotVersion version) {
  stored_writers_[transaction_id] = version;
  if (version == kNever) {
    recent_spiller_ids_.insert(transaction_id);
  } else {
    recent_spiller_ids_.erase(transaction_id);
  }
  if (has_new_stored_writer_ != nullptr) *std::exchange(has_new_stored_writer_, nullptr) = true;
}

void RecentWriters::RecordVote(TransactionId transaction_id) {
  // The manager commits it only after this vote, so at a version that it has not reached yet.
  if (Bounds* bounds = FindUndecided(transaction_id))
    bounds->last_listed_version = manager_version_;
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
  last_commit_version_ = std::max(last_commit_version_, version);
  committed_id_end_ = std::max(committed_id_end_, transaction_id + 1);
  Bounds* bounds = FindUndecided(transaction_id);
  if (bounds == nullptr) return;
  bounds->is_committed = true;
  RecordStatus(transaction_id, version, /*is_in_flight=*/false);
  if (version <= retention_.horizon) return HandleCommitBelowHorizon(transaction_id, version);
  commits_above_horizon_.emplace_back(transaction_id, version);
}

void RecentWriters::RecordAbort(TransactionId transaction_id) {
  if (FindUndecided(transaction_id) != nullptr) RemoveWriter(transaction_id);
}

void RecentWriters::RemoveWriter(TransactionId transaction_id) {
  if (finish_versions_.erase(transaction_id) == 0) bounds_.erase(transaction_id);
  stored_writers_.erase(transaction_id);
  recent_spiller_ids_.erase(transaction_id);
}

bool RecentWriters::IsPinned(TransactionId transaction_id, SnapshotVersion version) const {
  const std::vector<PinnedSnapshot>& snapshots = retention_.pinned_snapshots;
  const auto end = std::ranges::lower_bound(snapshots, version, {}, &PinnedSnapshot::version);
  return std::any_of(snapshots.begin(), end, [&](const PinnedSnapshot& snapshot) {
    return transaction_id < snapshot.xmax;
  });
}

void RecentWriters::HandleCommitBelowHorizon(TransactionId transaction_id,
                                             SnapshotVersion version) {
  if (IsPinned(transaction_id, version)) return AddStoredWriter(transaction_id, version);
  RemoveWriter(transaction_id);
}

void RecentWriters::AdvanceHorizon(const Retention& retention) {
  Retention next{.horizon = std::max(retention.horizon, retention_.horizon)};
  const auto add_pin = [&](PinnedSnapshot snapshot) {
    if (snapshot.version < next.horizon && snapshot.GetLastVersion() >= start_version_ &&
        retention_.ContainsVersions(snapshot))
      next.pinned_snapshots.push_back(snapshot);
  };
  std::ranges::for_each(retention.pinned_snapshots, add_pin);
  for (const Reader& reader : readers_) add_pin(reader.snapshot);
  std::ranges::sort(next.pinned_snapshots);
  const bool releases_pin =
      !std::ranges::includes(next.pinned_snapshots, retention_.pinned_snapshots);
  retention_ = std::move(next);

  for (auto entry = stored_writers_.begin(); releases_pin && entry != stored_writers_.end();) {
    const auto [transaction_id, version] = *entry++;
    if (version != kNever && !IsPinned(transaction_id, version)) RemoveWriter(transaction_id);
  }
  std::erase_if(commits_above_horizon_, [&](const auto& commit) {
    if (commit.second > retention_.horizon) return false;
    HandleCommitBelowHorizon(commit.first, commit.second);
    return true;
  });
}

}  // namespace snapshard::datanode
