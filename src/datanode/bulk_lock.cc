#include "datanode/bulk_lock.h"

#include <algorithm>

#include "storage/key_range.h"

namespace snapshard::datanode {

BulkLock::BulkLock(LockOwner& owner, std::span<const BulkRow> rows,
                   const std::vector<bool>& is_locked)
    : owner_(owner) {
  size_t size = 0;
  for (const BulkRow& row : rows) size += row.key.size();
  bytes_.resize(size);
  keys_.reserve(rows.size());
  row_indexes_.reserve(rows.size());
  char* output = bytes_.data();
  for (size_t index = 0; index < rows.size(); ++index) {
    if (!is_locked[index]) continue;
    keys_.emplace_back(output, rows[index].key.size());
    row_indexes_.push_back(index);
    output = std::ranges::copy(rows[index].key, output).out;
  }
}

void BulkLock::RestoreLock(List& bulk_locks, std::string_view key, LockTable& locks) {
  for (const BulkLock& lock : bulk_locks) {
    if (lock.HasKey(key) && locks.FindHolder(key, lock.owner_) == nullptr)
      locks.Restore(key, lock.owner_, LockMode::kUpdate);
  }
}

bool BulkLock::HasKey(std::string_view key) const {
  return !keys_.empty() && CompareKeys(key, keys_.front()) >= 0 &&
         CompareKeys(key, keys_.back()) <= 0 && std::ranges::binary_search(keys_, key);
}

void BulkLock::ExcludeKeys(std::span<const BulkRow> rows, std::vector<bool>& is_free) const {
  if (keys_.empty() || rows.empty()) return;
  size_t index = std::ranges::lower_bound(rows, keys_.front(), {}, &BulkRow::key) - rows.begin();
  for (auto key = std::ranges::lower_bound(keys_, rows.front().key);
       key != keys_.end() && index < rows.size();) {
    const int order = CompareKeys(*key, rows[index].key);
    if (order == 0) is_free[index] = false;
    if (order <= 0) ++key;
    if (order >= 0) ++index;
  }
}

void BulkLock::RetainKeys(const std::vector<bool>& is_kept, LockTable& locks) {
  size_t kept_count = 0;
  for (size_t index = 0; index < keys_.size(); ++index) {
    if (is_kept[row_indexes_[index]]) {
      keys_[kept_count++] = keys_[index];
    } else {
      locks.UndoAcquisition(keys_[index], owner_, /*acquisition_count=*/0);
    }
  }
  keys_.resize(kept_count);
  row_indexes_ = {};
}

}  // namespace snapshard::datanode
