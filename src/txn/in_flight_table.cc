#include "txn/in_flight_table.h"

#include "common/check.h"

namespace snapshard {
namespace {

// With exponential lifetimes, 98% of a list lies within this many times its length of xmax.
constexpr uint64_t kDenseSlotCountPerBaseId = 4;

TransactionId ChooseDenseBegin(TransactionId base_xmax, std::span<const TransactionId> base_ids) {
  const uint64_t max_distance = std::min(base_xmax, kDenseSlotCountPerBaseId * base_ids.size());
  const auto first_dense_id = std::ranges::lower_bound(base_ids, base_xmax - max_distance);
  return first_dense_id == base_ids.end() ? base_xmax : *first_dense_id;
}

}  // namespace

InFlightTable::InFlightTable(SnapshotVersion base_version, TransactionId base_xmax,
                             std::span<const TransactionId> base_ids, size_t new_id_capacity)
    : base_version_(base_version),
      dense_begin_(ChooseDenseBegin(base_xmax, base_ids)),
      sparse_ids_(base_ids.begin(), std::ranges::lower_bound(base_ids, dense_begin_)),
      finish_offsets_(FindLowerBound(base_xmax) + new_id_capacity) {
  const size_t end_slot = FindLowerBound(base_xmax);
  for (size_t slot = sparse_ids_.size(); slot < end_slot; ++slot) {
    finish_offsets_[slot].store(kFinishedAtBase, std::memory_order_relaxed);
  }
  for (const TransactionId id : base_ids.subspan(sparse_ids_.size())) {
    finish_offsets_[FindLowerBound(id)].store(kInFlight, std::memory_order_relaxed);
  }
}

bool InFlightTable::CanRepresent(SnapshotVersion version, TransactionId xmax) const {
  return version - base_version_ <= UINT32_MAX - kFinishedAtBase &&
         FindLowerBound(xmax) <= finish_offsets_.size();
}

void InFlightTable::Finish(TransactionId transaction_id, SnapshotVersion version) {
  const size_t slot = FindSlot(transaction_id);
  CHECK_LT(slot, finish_offsets_.size());
  finish_offsets_[slot].store(kFinishedAtBase + static_cast<uint32_t>(version - base_version_),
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

}  // namespace snapshard
