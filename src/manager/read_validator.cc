#include "manager/read_validator.h"

#include <algorithm>

namespace snapshard::manager {

void ReadValidator::Start(SnapshotVersion version, std::span<const TransactionId> deferred_ids) {
  unknown_writes_ = {version, static_cast<uint32_t>(deferred_ids.size())};
  for (const TransactionId id : deferred_ids)
    undecided_commits_.push_back({id, {&unknown_writes_}});
}

bool ReadValidator::IsCurrent(const KeyAccess& read, SnapshotVersion snapshot_version,
                              size_t& scan_budget) const {
  if (!unknown_writes_.AreVisibleAt(snapshot_version)) return false;
  const auto storage = storages_.find(read.GetStoragePrefix());
  if (storage == storages_.end() || storage->second.all_writes.AreVisibleAt(snapshot_version))
    return true;
  if (!storage->second.unlisted_writes.AreVisibleAt(snapshot_version)) return false;
  for (auto key = keys_.lower_bound(read.begin);
       key != keys_.end() && (key->first == read.begin || key->first < read.end); ++key) {
    if (scan_budget-- == 0 || !key->second.AreVisibleAt(snapshot_version)) return false;
  }
  return true;
}

ReadValidator::Storage& ReadValidator::GetStorage(std::string_view key) {
  return storages_[std::string(key.substr(0, sizeof(StorageId)))];
}

bool ReadValidator::AcceptCommit(TransactionId id, SnapshotVersion snapshot_version,
                                 std::span<const KeyAccess> accesses) {
  size_t scan_budget = kMaxScannedKeyCount;
  for (const KeyAccess& access : accesses) {
    if (access.kind == KeyAccess::Kind::kRead && !IsCurrent(access, snapshot_version, scan_budget))
      return false;
  }
  UndecidedCommit commit{id};
  commit.writes.reserve(2 * accesses.size());
  commit.keys.reserve(accesses.size());
  for (const KeyAccess& access : accesses) {
    if (access.kind != KeyAccess::Kind::kWrite) continue;
    Storage& storage = GetStorage(access.begin);
    Writes* writes = &storage.unlisted_writes;
    if (!access.IsRange()) {
      writes = &commit.keys.emplace_back(keys_.try_emplace(access.begin).first)->second;
      ++writes->reference_count;
    }
    commit.writes.insert(commit.writes.end(), {&storage.all_writes, writes});
  }
  for (Writes* writes : commit.writes) ++writes->undecided_count;
  undecided_commits_.push_back(std::move(commit));
  return true;
}

void ReadValidator::RecordStep(SnapshotVersion version,
                               absl::FunctionRef<bool(TransactionId)> is_in_flight) {
  std::erase_if(undecided_commits_, [&](const UndecidedCommit& commit) {
    if (is_in_flight(commit.id)) return false;
    for (Writes* writes : commit.writes) {
      writes->version = version;
      --writes->undecided_count;
    }
    decided_keys_.insert(decided_keys_.end(), commit.keys.begin(), commit.keys.end());
    return true;
  });
  while (decided_keys_.size() > max_key_count_) EvictOldestKey();
  if (storages_.size() <= max_key_count_) return;
  // Most of them have been dropped.
  unknown_writes_.version = version;
  std::erase_if(storages_,
                [](const auto& storage) { return storage.second.all_writes.undecided_count == 0; });
}

void ReadValidator::EvictOldestKey() {
  const KeyMap::iterator key = decided_keys_.front();
  decided_keys_.pop_front();
  if (--key->second.reference_count > 0) return;
  Writes& unlisted_writes = GetStorage(key->first).unlisted_writes;
  unlisted_writes.version = std::max(unlisted_writes.version, key->second.version);
  keys_.erase(key);
}

}  // namespace snapshard::manager
