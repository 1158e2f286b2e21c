#include "datanode/storage_removal.h"

#include <set>

#include "storage/key_range.h"
#include "storage/row_store.h"
#include "txn/temporary_ids.h"

namespace snapshard::datanode {
namespace {

constexpr size_t kMaxKeyCount = 4096;  // For each storage.

// Returns false if `range` has over kMaxKeyCount keys.
Result<bool> TryDeleteStoredKeys(const KeyRange& range, KeyValueStore& store, WriteBatch& batch) {
  size_t key_count = 0;
  for (const Keyspace keyspace : {Keyspace::kHistory, Keyspace::kRows}) {
    RETURN_IF_ERROR(store.Scan(keyspace, range, ReadMode::kSequential,
                               [&](std::string_view key, std::string_view /*value*/) {
                                 batch.Delete(keyspace, key);
                                 return ++key_count <= kMaxKeyCount;
                               }));
  }
  return key_count <= kMaxKeyCount;
}

}  // namespace

Status AddStorageRemoval(std::span<const StorageId> storage_ids,
                         std::span<const WriteSet* const> write_sets, bool has_other_rows,
                         KeyValueStore& store, WriteBatch& batch) {
  std::set<std::string, std::less<>> prefixes;  // Of the storage that is deleted by its keys.
  std::vector<KeyRange> ranges;
  for (const StorageId id : storage_ids) {
    KeyRange range = GetStorageRange(id);
    bool is_deleted = false;
    if (IsTemporaryId(id) && !has_other_rows) {
      ASSIGN_OR_RETURN(is_deleted, TryDeleteStoredKeys(range, store, batch));
    }
    if (is_deleted) {
      prefixes.insert(std::move(range.begin));
    } else {
      ranges.push_back(std::move(range));
    }
  }
  for (const WriteSet* write_set : write_sets) {
    if (prefixes.empty()) break;
    for (const std::string& segment : write_set->segments) {
      VisitRecords<RowWrite>(segment, [&](const RowWrite& write) {
        if (!IsTemporaryKey(write.key) ||
            !prefixes.contains(write.key.substr(0, sizeof(StorageId))))
          return;
        batch.Delete(Keyspace::kHistory, write.key);
        batch.Delete(Keyspace::kRows, write.key);
      });
    }
  }
  for (const KeyRange& range : ranges) RowStore::AddRangeRemoval(range, batch);
  return {};
}

}  // namespace snapshard::datanode
