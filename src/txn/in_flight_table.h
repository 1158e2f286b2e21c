#pragma once

#include <atomic>
#include <cstdint>
#include <vector>

#include "txn/identifiers.h"

namespace snapshard {

// The in-flight lists of a run of consecutive snapshot versions, stored once.
//
// It has a slot for each ID that was in flight at the base version, and one for each of the next
// `new_id_capacity` IDs. A slot records the version that removed its ID from the list. The list of
// version V is the IDs whose slot is unset or above V, so a later removal never changes it, and
// other threads may read while one thread calls Finish().
class InFlightTable {
 public:
  // Requires: `base_ids` is strictly increasing and below `base_xmax`.
  InFlightTable(SnapshotVersion base_version, TransactionId base_xmax,
                std::vector<TransactionId> base_ids, size_t new_id_capacity);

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

  // Returns the first slot whose ID is at least `transaction_id`.
  size_t FindLowerBound(TransactionId transaction_id) const;

  size_t FindSlot(TransactionId transaction_id) const {
    const size_t slot = FindLowerBound(transaction_id);
    return GetSlotId(slot) == transaction_id ? slot : kNoSlot;
  }

  TransactionId GetSlotId(size_t slot) const {
    return slot < base_ids_.size() ? base_ids_[slot] : base_xmax_ + (slot - base_ids_.size());
  }

  bool IsSlotInFlight(size_t slot, SnapshotVersion version) const {
    const uint32_t offset = finish_offsets_[slot].load(std::memory_order_relaxed);
    return offset == 0 || base_version_ + offset > version;
  }

  SnapshotVersion base_version_;
  TransactionId base_xmax_;
  std::vector<TransactionId> base_ids_;
  std::vector<std::atomic<uint32_t>> finish_offsets_;  // From base_version_; 0 while in flight.
};

}  // namespace snapshard
