#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "txn/shard_access.h"

namespace snapshard {

// Bounds the work of one slice of a scan in one source of rows.
struct SliceLimit {
  static constexpr size_t kMaxSize = size_t{1} << 20;  // Bytes of keys and values.

  size_t key_count = 0;  // Keys examined, whether or not they have a visible row.
};

// Copies of the rows and deletions that one source has for a slice of a scan, in scan order.
class RowRun {
 public:
  void Clear() {
    size_ = 0;
    entries_.clear();
    merged_count_ = 0;
    key_count_ = 0;
  }

  // `value` is std::nullopt for a deletion.
  void Append(std::string_view key, std::optional<std::string_view> value);

  // Counts an examined key, and returns whether the slice may continue after it.
  bool CountKey(SliceLimit limit) {
    return ++key_count_ < limit.key_count && size_ < SliceLimit::kMaxSize;
  }
  size_t GetKeyCount() const { return key_count_; }
  size_t GetMemorySize() const { return bytes_.size() + entries_.capacity() * sizeof(Entry); }

  // Merges the entries within `range` into `rows`, which is in scan order. An entry replaces or
  // deletes the row of its key. The new views are valid until Clear(). `spare_rows` only lends its
  // memory. Requires: `range` starts where that of the previous call ended.
  void MergeInto(const KeyRange& range, std::vector<KeyValue>& rows,
                 std::vector<KeyValue>& spare_rows);

 private:
  static constexpr uint32_t kDeletionSize = UINT32_MAX;

  struct Entry {
    Entry(size_t offset, size_t key_size, size_t value_size)
        : offset(offset), key_size(key_size), value_size(value_size) {}

    uint32_t offset;  // Of the key, which the value follows.
    uint32_t key_size;
    uint32_t value_size;
  };

  void Grow(size_t min_size);
  std::string_view GetKey(const Entry& entry) const {
    return {bytes_.data() + entry.offset, entry.key_size};
  }

  std::string bytes_;  // Only the first size_ bytes are used.
  size_t size_ = 0;
  std::vector<Entry> entries_;
  size_t merged_count_ = 0;  // Of entries_.
  size_t key_count_ = 0;
};

// The visible rows that the row store has for a slice of a scan.
struct StoredSlice {
  std::string records;
  std::vector<KeyValue> rows;  // In scan order; points into `records`.
  size_t key_count = 0;        // Keys examined.
};

}  // namespace snapshard
