#pragma once

// Hashing and comparison of rows by some of their columns.

#include <algorithm>
#include <cstdint>
#include <span>
#include <vector>

#include "sql/executor/physical_plan.h"
#include "sql/executor/row_batch.h"
#include "sql/types/comparison.h"

namespace snapshard::sql {

using Positions = std::span<const Position>;

inline uint64_t HashKeys(RowView row, Positions keys) {
  uint64_t hash = 0;
  for (const Position key : keys) hash = HashValue(row[key], hash);
  return hash;
}

inline bool HasNullKey(RowView row, Positions keys) {
  return std::ranges::any_of(keys, [&](Position key) { return row[key].IsNull(); });
}

// NULL equals NULL, and follows every other value.
inline int CompareKeys(RowView left, Positions left_keys, RowView right, Positions right_keys) {
  for (size_t index = 0; index < left_keys.size(); ++index) {
    const int order = CompareValues(left[left_keys[index]], right[right_keys[index]]);
    if (order != 0) return order;
  }
  return 0;
}

inline int CompareRows(RowView left, RowView right, std::span<const OrderedPosition> keys) {
  for (const OrderedPosition& key : keys) {
    const int order = CompareValues(left[key.position], right[key.position], key.order);
    if (order != 0) return order;
  }
  return 0;
}

// Whether `row` has `values` at `keys`.
inline bool HasKeyValues(RowView row, Positions keys, RowView values) {
  for (size_t index = 0; index < keys.size(); ++index) {
    if (CompareValues(row[keys[index]], values[index]) != 0) return false;
  }
  return true;
}

// Returns the values at `positions`, which are in `row` or in `scratch`.
inline RowView GatherValues(RowView row, Positions positions, Row& scratch) {
  if (positions.size() == 1) return row.subspan(positions[0], 1);
  scratch.resize(positions.size());
  for (size_t index = 0; index < positions.size(); ++index) scratch[index] = row[positions[index]];
  return scratch;
}

inline std::vector<OrderedPosition> MakeAscendingOrder(Positions keys) {
  std::vector<OrderedPosition> order;
  for (const Position key : keys) order.push_back({.position = key});
  return order;
}

// Finds the indexes of rows by hash, in the order in which they were added.
class HashIndex {
 public:
  static constexpr uint32_t kNoRow = UINT32_MAX;
  static constexpr size_t kBytesPerRow = 40;

  // Registers the row whose index is the number of earlier calls.
  void AddRow(uint64_t hash) {
    const auto row = static_cast<uint32_t>(next_rows_.size());
    next_rows_.push_back(kNoRow);
    memory_charge_.AddSize(kBytesPerRow);
    if (4 * chain_count_ >= 3 * slots_.size())
      ResizeTable(std::max(2 * slots_.size(), kMinSlotCount));
    Slot& slot = slots_[FindSlot(GetTag(hash))];
    if (slot.first_row == kNoRow) {
      slot = {GetTag(hash), row, row};
      ++chain_count_;
    } else {
      next_rows_[std::exchange(slot.last_row, row)] = row;
    }
  }
  // Registers all of `rows`, several times faster. Requires: no row has been added.
  void AddRows(const RowBatch& rows, Positions keys);

  // The rows of other hashes can be among those that it starts.
  uint32_t FindFirstRow(uint64_t hash) const {
    return slots_.empty() ? kNoRow : slots_[FindSlot(GetTag(hash))].first_row;
  }
  uint32_t GetNextRow(uint32_t row) const { return next_rows_[row]; }

  void PrefetchSlot(uint64_t hash) const {
    if (!slots_.empty()) __builtin_prefetch(&slots_[GetTag(hash) & (slots_.size() - 1)]);
  }
  void PrefetchNextRow(uint32_t row) const { __builtin_prefetch(&next_rows_[row]); }

 private:
  static constexpr size_t kMinSlotCount = 16;

  // For linear probing. The hash tables of the libraries offer no prefetching.
  struct Slot {
    uint32_t tag = 0;
    uint32_t first_row = kNoRow;
    uint32_t last_row = 0;
  };

  // The low bits choose a row's group, so they are not uniform on a data node.
  static uint32_t GetTag(uint64_t hash) { return hash >> 32; }

  // Returns the slot of `tag`, or an empty one.
  size_t FindSlot(uint32_t tag) const {
    const size_t mask = slots_.size() - 1;
    size_t index = tag & mask;
    while (slots_[index].first_row != kNoRow && slots_[index].tag != tag)
      index = (index + 1) & mask;
    return index;
  }
  // It can be preempted. Requires: `slot_count` is a power of two.
  void ResizeTable(size_t slot_count);

  std::vector<Slot> slots_;
  size_t chain_count_ = 0;
  std::vector<uint32_t> next_rows_;
  MemoryCharge memory_charge_;
};

// Numbers the distinct values of some columns, with the equality of GROUP BY.
class KeySet {
 public:
  explicit KeySet(Positions keys) : keys_(keys) { values_.Reset(keys.size()); }

  size_t GetKeyCount() const { return values_.GetRowCount(); }
  RowView GetKey(size_t index) const { return values_.GetRow(index); }
  size_t GetMemorySize() const { return memory_size_bytes_; }

  // Returns the index of the key of `row`, or HashIndex::kNoRow.
  uint32_t Find(RowView row) {
    last_hash_ = HashKeys(row, keys_);
    uint32_t index = index_.FindFirstRow(last_hash_);
    while (index != HashIndex::kNoRow && !HasKeyValues(row, keys_, GetKey(index))) {
      index = index_.GetNextRow(index);
    }
    return index;
  }

  // Requires: the last Find() was for `row`, and failed.
  uint32_t Add(RowView row) {
    index_.AddRow(last_hash_);
    const std::span<Value> key = values_.AddRow();
    memory_size_bytes_ += HashIndex::kBytesPerRow;
    for (size_t index = 0; index < key.size(); ++index) {
      key[index] = row[keys_[index]];
      memory_size_bytes_ += key[index].GetMemorySize();
    }
    return values_.GetRowCount() - 1;
  }

 private:
  Positions keys_;
  RowBatch values_;
  HashIndex index_;
  uint64_t last_hash_ = 0;
  size_t memory_size_bytes_ = 0;
};

}  // namespace snapshard::sql
