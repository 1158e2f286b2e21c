#pragma once

#include <algorithm>
#include <atomic>
#include <cstdint>
#include <span>
#include <vector>

#include "txn/identifiers.h"

namespace snapshard {

// The in-flight lists of a run of consecutive snapshot versions, stored once.
//
// It has a slot for each ID that was in flight at the base version, and one for each of the next
// `new_id_capacity` IDs. A slot records the version that removed its ID from the list. The list of
// version V is the IDs whose slot is unset or above V, so a later removal never changes it, and
// other threads may read while one thread calls Finish().
//
// From dense_begin_ upward every ID has a slot, also one that finished before the base version, so
// its slot is found by a subtraction. Only the few older IDs need a binary search.
class InFlightTable {
 public:
  // Requires: `base_ids` is strictly increasing and below `base_xmax`.
  InFlightTable(SnapshotVersion base_version, TransactionId base_xmax,
                std::span<const TransactionId> base_ids, size_t new_id_capacity);

  size_t GetMemorySize() const {
    return std::span(sparse_ids_).size_bytes() + std::span(finish_offsets_).size_bytes();
  }

  // Whether the table can represent the snapshot of `version`, whose xmax is `xmax`.
  bool CanRepresent(SnapshotVersion version, TransactionId xmax) const;

  // Requires: `transaction_id` is below the xmax of `version`.
  bool IsInFlight(TransactionId transaction_id, SnapshotVersion version) const {
    const size_t slot = FindSlot(transaction_id);
    return slot != kNoSlot && IsSlotInFlight(slot, version);
  }

  // Requires: IsInFlight(transaction_id, version - 1).
  void Finish(TransactionId transaction_id, SnapshotVersion version);

  // Returns the lowest ID in [begin, xmax) that is in flight at `version`, or `xmax`.
  TransactionId FindFirstInFlight(TransactionId begin, TransactionId xmax,
                                  SnapshotVersion version) const;
  // Returns all such IDs in increasing order.
  std::vector<TransactionId> ListInFlight(TransactionId begin, TransactionId xmax,
                                          SnapshotVersion version) const;

 private:
  static constexpr size_t kNoSlot = SIZE_MAX;
  // A slot holds kFinishedAtBase plus the distance from the base version to the removal.
  static constexpr uint32_t kInFlight = 0;
  static constexpr uint32_t kFinishedAtBase = 1;

  // Returns the first slot whose ID is at least `transaction_id`.
  size_t FindLowerBound(TransactionId transaction_id) const {
    if (transaction_id >= dense_begin_) return sparse_ids_.size() + (transaction_id - dense_begin_);
    return std::ranges::lower_bound(sparse_ids_, transaction_id) - sparse_ids_.begin();
  }

  size_t FindSlot(TransactionId transaction_id) const {
    const size_t slot = FindLowerBound(transaction_id);
    return GetSlotId(slot) == transaction_id ? slot : kNoSlot;
  }

  TransactionId GetSlotId(size_t slot) const {
    return slot < sparse_ids_.size() ? sparse_ids_[slot]
                                     : dense_begin_ + (slot - sparse_ids_.size());
  }

  bool IsSlotInFlight(size_t slot, SnapshotVersion version) const {
    const uint32_t offset = finish_offsets_[slot].load(std::memory_order_relaxed);
    return offset == kInFlight || base_version_ + (offset - kFinishedAtBase) > version;
  }

  SnapshotVersion base_version_;
  TransactionId dense_begin_;
  std::vector<TransactionId> sparse_ids_;
  std::vector<std::atomic<uint32_t>> finish_offsets_;
};

}  // namespace snapshard
