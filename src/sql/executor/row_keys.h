#pragma once

// Hashing and comparison of rows by some of their columns.

#include <algorithm>
#include <cstdint>
#include <span>
#include <vector>

#include "common/hash_map.h"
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
    if (chains_.size() == chains_.max_load() && !chains_.empty()) GrowTable();
    const auto [entry, is_new] = chains_.try_emplace(hash, Chain{row, row});
    if (!is_new) next_rows_[std::exchange(entry->second.last_row, row)] = row;
  }

  uint32_t FindFirstRow(uint64_t hash) const {
    const auto entry = chains_.find(hash);
    return entry == chains_.end() ? kNoRow : entry->second.first_row;
  }
  uint32_t GetNextRow(uint32_t row) const { return next_rows_[row]; }

 private:
  struct Chain {
    uint32_t first_row = 0;
    uint32_t last_row = 0;
  };

  // Unlike the table's own rehash, it can be preempted.
  [[gnu::noinline]] void GrowTable() {
    HashMap<uint64_t, Chain> chains;
    chains.reserve(2 * chains_.size());
    for (const auto& entry : chains_) {
      AddWork(16);
      chains.insert(entry);
    }
    chains_.swap(chains);
  }

  HashMap<uint64_t, Chain> chains_;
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

  // The first key with the hash of the last Find()'s row, equal to it or not, or HashIndex::kNoRow.
  uint32_t FindFirstCandidate() const { return index_.FindFirstRow(last_hash_); }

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
