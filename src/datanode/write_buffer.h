#pragma once

#include <absl/container/btree_map.h>

#include <array>
#include <cstddef>
#include <cstdint>
#include <limits>
#include <memory_resource>
#include <optional>
#include <string>
#include <string_view>

#include "common/segmented_vector.h"
#include "storage/key_range.h"
#include "storage/row_run.h"
#include "storage/write_set.h"
#include "txn/identifiers.h"

namespace snapshard::datanode {

// The writes of a transaction that is not prepared yet, with every command's version of each key.
// Keys and values stay valid until the buffer is destroyed.
class WriteBuffer {
 public:
  static constexpr CommandId kAllCommands = std::numeric_limits<CommandId>::max();

  struct Write {
    RowWrite row;
    CommandId command_id = 0;
    uint32_t previous_index = 0;  // Of the preceding write to the key, or kNoIndex.
  };

  // Copies the key and the value.
  void Add(const RowWrite& row, CommandId command_id);
  // Undoes the writes after the first `write_count`.
  void Truncate(size_t write_count);
  // Frees a part of a large buffer ahead of its destruction, which is all that may follow. Returns
  // whether at most `key_count` keys were left.
  bool DiscardKeys(size_t key_count);

  // Returns the last write to `key` by a command below `command_end`, or null. The next change
  // invalidates the result.
  const Write* Find(std::string_view key, CommandId command_end = kAllCommands) const;

  // Replaces `run` by the writes that Find() returns for `range`, and truncates `range` if `limit`
  // is reached.
  void Scan(KeyRange& range, CommandId command_end, SliceLimit limit, RowRun& run) const;

  // Appends the last write to each key from `first_key` on, until `segment` reaches `max_size`
  // bytes. Returns the first key that it left out, if any.
  std::optional<std::string_view> EncodeSegment(std::string_view first_key, size_t max_size,
                                                std::string& segment) const;

  const Write& GetWrite(size_t index) const { return writes_[index]; }
  size_t GetWriteCount() const { return writes_.GetSize(); }
  // The bytes of all keys and values that were added, including those that were undone.
  size_t GetSize() const { return size_; }

 private:
  static constexpr uint32_t kNoIndex = UINT32_MAX;

  // Most comparisons need only the prefix, which spares a large buffer a cache miss for each.
  struct Key {
    explicit Key(std::string_view key) : prefix(GetKeyPrefix(key)), bytes(key) {}
    bool operator<(const Key& other) const {
      return prefix != other.prefix ? prefix < other.prefix : CompareKeys(bytes, other.bytes) < 0;
    }

    KeyPrefix prefix __attribute__((packed, aligned(8)));
    std::string_view bytes;
  };

  std::string_view CopyBytes(std::string_view bytes);
  const Write* FindInChain(uint32_t index, CommandId command_end) const;

  std::array<std::byte, 192> initial_block_;
  std::pmr::monotonic_buffer_resource arena_{initial_block_.data(), initial_block_.size()};
  size_t size_ = 0;
  SegmentedVector<Write> writes_;
  absl::btree_map<Key, uint32_t> last_indexes_;
};

}  // namespace snapshard::datanode
