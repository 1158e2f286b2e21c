#include "txn/in_flight_table.h"

#include <algorithm>

#include "common/check.h"

namespace snapshard {

InFlightTable::InFlightTable(SnapshotVersion base_version, TransactionId base_xmax,
                             std::vector<TransactionId> base_ids, size_t new_id_capacity)
    : base_version_(base_version),
      base_xmax_(base_xmax),
      base_ids_(std::move(base_ids)),
      finish_offsets_(base_ids_.size() + new_id_capacity) {}

bool InFlightTable::CanRepresent(SnapshotVersion version, TransactionId xmax) const {
  return version - base_version_ <= UINT32_MAX && FindLowerBound(xmax) <= finish_offsets_.size();
}

void InFlightTable::Finish(TransactionId transaction_id, SnapshotVersion version) {
  const size_t slot = FindSlot(transaction_id);
  CHECK_LT(slot, finish_offsets_.size());
  finish_offsets_[slot].store(static_cast<uint32_t>(version - base_version_),
                              std::memory_order_relaxed);
}

TransactionId InFlightTable::FindFirstInFlight(TransactionId begin, TransactionId xmax,
                                               SnapshotVersion version) const {
  const size_t end_slot = FindLowerBound(xmax);
  for (size_t slot = FindLowerBound(begin); slot < end_slot; ++slot) {
    if (IsSlotInFlight(slot, version)) return GetSlotId(slot);
  }
  return xmax;
}

std::vector<TransactionId> InFlightTable::ListInFlight(TransactionId begin, TransactionId xmax,
                                                       SnapshotVersion version) const {
  std::vector<TransactionId> ids;
  const size_t end_slot = FindLowerBound(xmax);
  for (size_t slot = FindLowerBound(begin); slot < end_slot; ++slot) {
    if (IsSlotInFlight(slot, version)) ids.push_back(GetSlotId(slot));
  }
  return ids;
}

size_t InFlightTable::FindLowerBound(TransactionId transaction_id) const {
  if (transaction_id >= base_xmax_) return base_ids_.size() + (transaction_id - base_xmax_);
  return std::ranges::lower_bound(base_ids_, transaction_id) - base_ids_.begin();
}

}  // namespace snapshard
